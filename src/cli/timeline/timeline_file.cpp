#include "cli/timeline/timeline_file.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "core/base/names.h"
#include "core/base/require.h"
#include "daemon/api/documents.h"
#include "embedded/timeline_html.h"
#include "embedded/timeline_js.h"
#include "table/text.h"

namespace emberline {
namespace {

bool has_ending(const std::filesystem::path& path, std::string_view ending) {
    return boost::iequals(path.extension().string(), ending);
}

// With no "<", no text can end the script element that holds it.
std::string script_text(const Document& document) {
    return boost::replace_all_copy(to_line(document), "<", "\\u003c");
}

}  // namespace

TimelineFile::TimelineFile(std::filesystem::path path, std::streamoff page_bytes_max)
    : path_(std::move(path)), page_bytes_max_(page_bytes_max) {
    if (has_ending(path_, ".csv")) {
        table_.emplace(parts_.emplace_back(path_).out(),
                       std::initializer_list<std::string_view>{"time_utc", "kind", "index", "console",
                                                               "console_name", "text", "targets", "subject",
                                                               "outcome", "detail", "time_from"});
    } else if (has_ending(path_, ".html")) {
        begin_page();
    } else {
        throw InputError(fmt::format("end {} in .csv for a spreadsheet, or in .html for a page",
                                     in_quotes(path_.filename().string())));
    }
}

std::filesystem::path TimelineFile::path_of(std::size_t part) const {
    return part == 1 ? path_
                     : path_.parent_path() /
                           fmt::format("{}-{}{}", path_.stem().string(), part, path_.extension().string());
}

std::vector<std::string> TimelineFile::names() const {
    std::vector<std::string> names;
    while (names.size() < parts_.size()) {
        names.push_back(path_of(names.size() + 1));
    }
    return names;
}

void TimelineFile::begin_page() {
    page_bytes_ = 0;
    parts_.emplace_back(path_of(parts_.size() + 1)).out()
        << embedded::timeline_html << R"(<script type="application/json" id="data">{"rows":[)";
}

void TimelineFile::add(const TimelineRow& row, const Directory& units) {
    const std::string name = printable(row.console_name.value_or(units.label_of(row.console).name));
    if (!table_) {
        if (page_bytes_ >= page_bytes_max_) {
            begin_page();
        }
        const std::string text =
            script_text(Document::array({row.time, row.kind, row.index, row.console, name, row.text,
                                         row.targets, row.subject, row.outcome, row.detail, row.time_from}));
        parts_.back().out() << (page_bytes_ > 0 ? "," : "") << text;
        page_bytes_ += std::ssize(text);
        return;
    }
    table_->text(row.time).text(row.kind);
    row.index > 0 ? table_->integer(row.index) : table_->empty();
    row.console != no_node ? table_->integer(fmt::underlying(row.console)) : table_->empty();
    table_->text(name).text(row.text).text(row.targets).text(row.subject).text(row.outcome);
    table_->text(row.detail).text(row.time_from).end_row();
}

void TimelineFile::finish(MeshId mesh, const std::vector<std::string>& gaps) {
    if (table_) {
        for (const std::string& gap : gaps) {
            add({.kind = "gap", .detail = gap}, {});
        }
    }
    for (std::size_t part = 1; DraftFile & file : parts_) {
        std::vector<std::string> notes = gaps;
        if (parts_.size() > 1) {
            notes.push_back(fmt::format(
                "This is part {} of {}, from {} to {}. Its counts and its search cover only this part.",
                part++, parts_.size(), printable(path_.filename().string()),
                printable(path_of(parts_.size()).filename().string())));
        }
        if (!table_) {
            file.out() << fmt::format(
                              R"(],"mesh":"{}","gaps":{}}}</script><script type="module">{}</script>)",
                              hex_name(mesh), script_text(notes), embedded::timeline_js)
                       << '\n';
        }
        file.finish();
    }
}

}  // namespace emberline
