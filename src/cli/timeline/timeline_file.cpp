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

std::filesystem::path checked(const std::filesystem::path& path) {
    if (!has_ending(path, ".csv") && !has_ending(path, ".html")) {
        throw InputError(fmt::format("end {} in .csv for a spreadsheet, or in .html for a page",
                                     in_quotes(path.filename().string())));
    }
    return path;
}

// With no "<", no text can end the script element that holds it.
std::string script_text(const Document& document) {
    return boost::replace_all_copy(to_line(document), "<", "\\u003c");
}

}  // namespace

TimelineFile::TimelineFile(const std::filesystem::path& path) : file_(checked(path)) {
    if (has_ending(path, ".csv")) {
        table_.emplace(file_.out(), std::initializer_list<std::string_view>{
                                        "time_utc", "kind", "index", "console", "console_name", "text",
                                        "targets", "subject", "outcome", "detail", "time_from"});
    } else {
        file_.out() << embedded::timeline_html << R"(<script type="application/json" id="data">{"rows":[)";
    }
}

void TimelineFile::add(const TimelineRow& row, const Directory& units) {
    const std::string name = printable(row.console_name.value_or(units.label_of(row.console).name));
    if (!table_) {
        file_.out() << (std::exchange(has_rows_, true) ? "," : "")
                    << script_text(Document::array({row.time, row.kind, row.index, row.console, name,
                                                    row.text, row.targets, row.subject, row.outcome,
                                                    row.detail, row.time_from}));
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
    } else {
        file_.out() << fmt::format(R"(],"mesh":"{}","gaps":{}}}</script><script type="module">{}</script>)",
                                   hex_name(mesh), script_text(gaps), embedded::timeline_js)
                    << '\n';
    }
    file_.finish();
}

}  // namespace emberline
