#include "cli/operate/logbook_head.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "bundle/names_file.h"
#include "bundle/secrets.h"
#include "cli/operate/log_source.h"
#include "cli/operate/stopped_node.h"
#include "core/base/names.h"
#include "core/service/console/command_book.h"
#include "core/service/event/saved_events.h"
#include "core/service/read/transfer.h"
#include "core/service/roster/open_change.h"
#include "daemon/host/owed_reports.h"
#include "daemon/logbook/notebook.h"

namespace emberline {
namespace {

// Half a change of labels is not: it is still open, was dropped, or has given way to another.
std::vector<LogIndex> indexes_in_force(const std::map<LogIndex, Bytes>& signed_records) {
    std::vector<LogIndex> indexes;
    std::optional<UnitRecord> end;  // of the change that the next record is a part of
    for (const auto& [index, bytes] : signed_records | std::views::reverse) {
        const std::optional<UnitRecord> record = read_order_as<UnitRecord>(bytes);
        if (!record || !leaves_change_open(*record)) {
            end = record ? record : end;
            indexes.push_back(index);
        } else if (end && !end->continues && (end->salt == record->salt || end->amended.empty())) {
            indexes.push_back(index);
        }
    }
    std::ranges::reverse(indexes);
    return indexes;
}

std::string running_notes(const NodeTarget& node, Document& head) {
    const nlohmann::json status = node.ask("GET", "/v1/status");
    head["mesh"] = status.at("mesh");
    head["console"] = status.at("node");
    head["inherited"] = status.at("inherited");
    const nlohmann::json in_force = node.ask("GET", "/v1/orders");
    head["orders_through"] = in_force.at("whole") == true ? status.at("delivered").get<LogIndex>() : 0;
    std::map<LogIndex, Bytes> records;
    for (const char* const kind : {"orders", "enrolments"}) {
        for (const nlohmann::json& order : in_force.at(kind)) {
            records[order.at("index").get<LogIndex>()] =
                bytes_from_hex(order.at("signed").get<std::string>());
        }
    }
    head["orders"] = indexes_in_force(records);
    // These are read first, so that the note on one that ends meanwhile replaces its line.
    const NoteTime now{std::chrono::floor<DayTime::duration>(std::chrono::system_clock::now()),
                       status.at("delivered")};
    std::string notes;
    for (const nlohmann::json& command :
         node.ask_lines(fmt::format("/v1/commands?open&limit={}", commands_known_max))) {
        const std::string state = command.at("state");
        if (!is_settled(from_name<CommandState>(state, command_state_names).value()) &&
            is_for_units(command)) {
            notes += to_line(command_note(now, command));
        }
    }
    for (const nlohmann::json& note : node.ask_lines("/v1/notes")) {
        notes += to_line(note);
    }
    return notes;
}

// The node saves an event at once, and its note some seconds later.
void note_last_events(const Records& records, const RosterLog& roster, Notebook& notebook) {
    WriteQueue never_saved;
    const SavedEvents heard{heard_events_prefix, records, never_saved, Instant{}};
    const auto items = heard.items() | std::views::values;
    const auto is_noted = [&](const SavedEvents::Item& item) { return item.cursor == notebook.last_event(); };
    const NoteTime end = notebook.latest_running();
    for (auto item = std::ranges::find_if(items | std::views::reverse, is_noted).base(); item != items.end();
         ++item) {
        const HeardEvent event{(*item).at({}), (*item).cursor};
        notebook.note_event(end, event, roster.name_at(event.unit, event.raised_before.value_or(end_of_log)));
    }
}

std::string saved_notes(const NodeTarget& node, Document& head) {
    StoppedNode folder{node.bundle().value(), node.data()};
    const NodeConfig& config = folder.bundle.config;
    const Recovered recovered = upgraded(folder.store.recover(), config.id);
    const SavedLog log{config, recovered, folder.store};
    head["mesh"] = hex_name(config.mesh);
    head["console"] = config.id;
    head["inherited"] = config.inheritance.entries;
    head["orders_through"] = log.first_index() == 1 ? log.delivered() : 0;
    head["orders"] = indexes_in_force(log.signed_records());
    for (const NodeId unit : log.roster().units()) {
        const Role founded_as = config.credentials.consoles.contains(unit) ? Role::console : Role::relay;
        if (config.role == Role::console &&
            log.roster().holder(unit).role.value_or(founded_as) == Role::console) {
            head["consoles"].push_back(unit);
        }
    }

    Notebook notebook{node.data(), config};
    WriteQueue never_saved;
    const CommandBook book{recovered.records, never_saved, Seed{}};
    for (const auto& [sequence, command] : book.by_sequence()) {
        const CommandReport report{command.submission, told_progress(command)};
        if (!is_settled(report.progress.state) || notebook.lacks(report.progress)) {
            notebook.note_command(notebook.last_running(), command_document(config, report, log.roster()));
        }
    }
    note_last_events(recovered.records, log.roster(), notebook);
    notebook.note_any_kill();
    std::string notes;
    for (std::uint64_t number = 1; number <= notebook.size(); ++number) {
        notes += notebook.read(number);
    }
    return notes;
}

}  // namespace

std::string read_logbook_head(const NodeTarget& node) {
    Document head{{"logbook", logbook_format}, {"orders", Document::array()}, {"names", Document::array()}};
    for (const UnitLabel& unit : read_directory(node).units) {
        head["names"].push_back(Document::array({unit.id, unit.name}));
    }
    FormerLabels names = read_past_zones(node).labels;
    for (auto& [key, label] : names.until) {
        label = {label.id, label.name};
    }
    head["incident_began_at"] = log_extent(node).incident_began_at;
    head["labels"] = former_labels_to_json(names);
    const std::string notes = node.bundle() ? saved_notes(node, head) : running_notes(node, head);
    return to_line(head) + notes;
}

}  // namespace emberline
