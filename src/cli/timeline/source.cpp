#include "cli/timeline/source.h"

#include <fmt/format.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "bundle/names_file.h"
#include "cli/operate/logbook_head.h"
#include "core/base/names.h"
#include "core/base/require.h"
#include "table/text.h"

namespace emberline {
namespace {

// Far cheaper than parsing the line. Empty if it has no such key.
std::string_view value_in(std::string_view line, const char* key, char end) {
    const std::size_t place = line.rfind(key);
    const std::string_view rest =
        place == std::string_view::npos ? "" : line.substr(place + std::strlen(key));
    return rest.substr(0, rest.find(end));
}

SourceNote note_in(const nlohmann::json& line) {
    const auto text = [&](const char* key) { return printable(line.at(key).get<std::string>()); };
    SourceNote note{.id = line.at("id")};
    TimelineRow& row = note.row;
    row.after = line.at("after");
    row.console = line.at("console");
    row.time = text("time") == utc_text({}) ? "" : text("time");  // how release 3.0.0 wrote an unknown one
    row.time_from = time_source({.time = row.time, .clock = row.console});
    row.kind = text("kind");
    row.text = text("text");
    row.targets = text("targets");
    row.subject = printable(line.value("subject", ""));
    row.outcome = text("outcome");
    row.detail = text("detail");
    if (row.kind == "event") {
        row.unit = NodeId{parse_number<std::uint16_t>(value_in(note.id, "event/", '/')).value_or(0)};
    }
    if (row.kind != "command") {
        return note;
    }
    if (line.contains("try_hash")) {
        note.try_hash = line.at("try_hash").get<std::uint64_t>();
    }
    const CommandState state =
        from_name<CommandState>(row.outcome, command_state_names).value_or(CommandState::in_doubt);
    note.is_final = is_settled(state) && state != CommandState::in_doubt;
    row.outcome = note.is_final ? "not sent" : "unknown";
    row.detail = (is_settled(state) ? "" : "when it was exported: ") + row.detail;
    if (state == CommandState::accepted) {
        row.kind.clear();
    }
    return note;
}

}  // namespace

TimelineSource::TimelineSource(const std::filesystem::path& path, std::string name)
    : lines_(path), name_(std::move(name)) {
    next_line();
    if (line_.empty()) {
        throw InputError(name_ + " is empty");
    }
    if (nlohmann::json::parse(line_, nullptr, false).contains("logbook")) {
        read_head();
    }
    if (!take_end()) {
        const LogLine first = parsed();
        mesh_ = head_.console ? mesh_ : first.mesh;
        index_ = first.entry.index;
    }
}

void TimelineSource::next_line() {
    line_ = lines_.next().value_or("");
}

void TimelineSource::read_head() {
    try {
        auto line = nlohmann::json::parse(line_);
        const std::optional<MeshId> mesh = from_hex_name<MeshId>(line.at("mesh").get<std::string>());
        if (line.at("logbook") != logbook_format || !mesh) {
            lines_.fail("this logbook is damaged, or from a later release");
        }
        mesh_ = *mesh;
        head_.console = line.at("console").get<NodeId>();
        head_.consoles = line.value("consoles", std::set<NodeId>{});
        line.at("names").get_to(head_.names);
        head_.former_names = former_labels_in(line);
        line.at("orders").get_to(head_.orders);
        head_.orders_through = line.at("orders_through");
        head_.inherited = line.value("inherited", LogIndex{});
        head_.incident_began_at = line.value("incident_began_at", LogIndex{});
        for (next_line(); !line_.empty() && (line = nlohmann::json::parse(line_)).contains("kind");
             next_line()) {
            const TimelineRow& note = head_.notes.emplace_back(note_in(line)).row;
            if (note.outcome == "on" && (head_.notes_begin.empty() || note.time < head_.notes_begin)) {
                head_.notes_begin = note.time;
            }
        }
    } catch (const nlohmann::json::exception& error) {
        lines_.fail("not a line of a logbook: " + printable(error.what()));
    }
}

bool TimelineSource::take_end() {
    if (line_.empty() && head_.console) {
        lines_.fail("this logbook is cut short; copy or export it again");
    }
    if (!head_.console || !mentions("\"newest_index\"")) {
        return line_.empty();
    }
    const auto end = nlohmann::json::parse(line_, nullptr, false);
    if (!end.contains("newest_index") || !end.at("newest_index").is_number_unsigned()) {
        return false;
    }
    newest_known_ = end.at("newest_index");
    was_lagging_ = end.contains("lagging") && end.at("lagging") == true;
    if (const nlohmann::json time = end.value("running_at", nlohmann::json{}); time.is_string()) {
        running_at_ = printable(time.get<std::string>());
    }
    if (next_line(); !line_.empty()) {
        lines_.fail("more follows the logbook's end; give each logbook as a file of its own");
    }
    return true;
}

LogLine TimelineSource::parsed() const {
    try {
        return parse_log_line(line_);
    } catch (const InputError& error) {
        lines_.fail(error.what());
    }
}

std::string TimelineSource::exact_time() const {
    return mentions(R"("time_estimated":true)") ? "" : std::string{value_in(line_, R"("time":")", '"')};
}

LogLine TimelineSource::entry() const {
    LogLine line = parsed();
    if (line.entry.index != index_ || line.mesh != mesh_) {
        lines_.fail(fmt::format("entry {} of mesh {} belongs here, so lines were lost or added",
                                index_.value_or(0), hex_name(mesh_)));
    }
    return line;
}

void TimelineSource::find_tries(const std::function<bool(const TryTag&)>& is_wanted,
                                const std::function<void(const Entry&)>& on_entry) {
    const auto look_at = [&](std::string_view line) {
        const std::optional<TryTag> tag =
            try_tag_of({.retry_tag = parse_number<RetryTag>(value_in(line, R"("retry_tag":)", ','))});
        if (tag && is_wanted(*tag)) {
            on_entry(parse_log_line(line).entry);
        }
    };
    look_at(line_);
    lines_.look_ahead(look_at);
}

void TimelineSource::advance() {
    next_line();
    index_ = take_end() ? std::nullopt : std::optional{index_.value() + 1};
}

}  // namespace emberline
