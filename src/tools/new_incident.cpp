#include <fmt/format.h>

#include "cli/frame/wording.h"
#include "core/base/names.h"
#include "core/entry/admin_record.h"
#include "core/service/read/cursor.h"
#include "tools/commands.h"
#include "tools/field_check.h"
#include "tools/incident_reader.h"

namespace emberline {
namespace {

constexpr std::size_t preview_lines_max = 20;

struct NewIncidentOptions {
    std::optional<LogIndex> after;
    OrderDeskOptions desk;
};

void require_working_mesh(const nlohmann::json& status) {
    if (!status.at("pause").is_null()) {
        throw CommandFailure(ExitCode::negative, "Nothing was sent: a new incident needs a working mesh. " +
                                                     printable(status.value("summary", "")));
    }
}

// Each drops its own commands of the last incident when it next hears the mesh.
std::vector<NodeId> absent_consoles(const OrderDesk& desk) {
    const auto sources = desk.status().at("sources").get<std::set<NodeId>>();
    std::vector<NodeId> absent;
    for (const auto& [id, role] : desk.known().roles) {
        if (role == Role::console && !sources.contains(id) && !desk.known().history.revoked.contains(id)) {
            absent.push_back(id);
        }
    }
    return absent;
}

// Those with a timed command in either of the last two incidents before that record, called off or not. A
// silent unit may lack any later entry.
std::set<NodeId> timed_units(const NodeTarget& node, const PublicKey& authority, LogIndex record,
                             const InForce& in_force, Output& output) {
    constexpr LogIndex entries_at_once = 1024;
    const LogIndex first = log_extent(node).first;
    std::set<NodeId> units;
    int incidents = 0;
    for (LogIndex end = record; end > first && incidents < 2;) {
        const LogIndex from = end - std::min(entries_at_once, end - first);
        std::vector<LogLine> lines;
        read_log(node, {.from = from, .limit = end - from, .is_quiet = true}, output,
                 [&](const LogLine& line, LogIndex /*newest*/) { lines.push_back(line); });
        for (auto line = lines.rbegin(); line != lines.rend() && incidents < 2; ++line) {
            incidents += begins_incident(authority, line->entry.index, line->entry.payload) ? 1 : 0;
            std::ranges::copy(in_force.may_yet_start(*line), std::inserter(units, units.end()));
        }
        end = from;
    }
    if (first > 1 && incidents < 2) {  // it cannot tell
        std::ranges::copy(in_force.all_that_act(), std::inserter(units, units.end()));
    }
    return units;
}

// A unit that lacks the record starts its timed command all the same.
std::set<NodeId> absent_timed_units(const OrderDeskOptions& options, OrderDesk& desk, const InForce& in_force,
                                    LogIndex record, Output& output) {
    std::set<NodeId> units =
        timed_units(options.node, desk.known().mesh.config.credentials.authority, record, in_force, output);
    if (const auto answering = units.empty() ? std::nullopt : call_roll(options, desk, output)) {
        std::erase_if(units, [&](NodeId unit) { return answering->contains(unit); });
    }
    return units;
}

ExitCode preview(const IncidentReader& log, LogIndex last, std::string_view opening, Output& output) {
    const InForce& in_force = log.in_force();
    std::size_t wanted = 0;
    std::size_t timed = 0;
    for (const InForce::Position& position : in_force.positions()) {
        wanted += position.is_timed ? 0 : std::max<std::size_t>(position.units.size(), 1);
        timed += position.is_timed ? 1 : 0;
    }
    nlohmann::json document = in_force.document();
    document.update({{"done", false}, {"after", last}, {"whole", log.is_whole()}});
    output.result(
        document,
        fmt::format(
            "{}{}{} A new incident drops {}, {} and {}. It moves no gate, and stops no siren.\n"
            "To go ahead, add: --after {}",
            in_force.in_words(preview_lines_max), opening,
            log.is_whole() ? "" : " This console lacks the start of the incident, so there may be more.",
            counted(wanted, "wanted position"), counted(timed, "timed command"),
            counted(in_force.held_sectors().size(), "held sector"), last));
    return ExitCode::negative;
}

ExitCode begin_incident(const NewIncidentOptions& options, Output& output) {
    OrderDesk desk{options.desk};
    desk.require_carrier({});
    require_working_mesh(desk.status());
    const auto began_at = [&desk] { return desk.status().at("incident_began_at").get<LogIndex>(); };
    IncidentReader log{options.desk.node, output};
    log.read_on(output);
    const auto last = [&] { return std::max(log.last(), began_at()); };
    if (!options.after) {
        return preview(log, last(), "Nothing was sent.", output);
    }
    if (*options.after > last()) {
        throw InputError(
            fmt::format("this console's log ends at index {}: look again, without --after", last()));
    }
    const auto has_begun = [&] { return began_at() > *options.after; };
    const auto has_changed = [&] { return log.in_force().last_change() > *options.after; };
    // A repeat is answered as the first try was, but an old line must not pass for a new incident.
    if (has_begun() && has_changed()) {
        return preview(
            log, last(),
            fmt::format("No incident was begun now. One began after index {}, and has had commands since.",
                        began_at()),
            output);
    }
    // The record counts only as the next entry, so it is signed anew whenever another entry takes its place.
    std::optional<LogIndex> signed_after;
    const auto is_decided = [&] {
        if (!has_begun() && desk.status().at("delivered") > last()) {
            log.read_on(output);
        } else if (!has_begun() && !has_changed() && std::exchange(signed_after, last()) != last()) {
            desk.hand_over(sign_admin_record(desk.known().authority.signing_key(), NewIncident{last()}));
        }
        return has_begun() || (has_changed() && desk.status().at("delivered") >= last());
    };
    if (!desk.wait_until(is_decided, output)) {
        throw CommandFailure(
            ExitCode::undecided,
            fmt::format("The new incident has not begun yet, and needs a moment in which no other "
                        "command is sent. Run this again. {}",
                        printable(desk.status().value("summary", ""))));
    }
    if (!has_begun()) {
        return preview(log, last(),
                       fmt::format("No incident was begun, since commands have been given after index {}.",
                                   *options.after),
                       output);
    }
    {
        const RegisterLock lock{options.desk.folder};
        Register known = lock.read();
        known.last_incident = began_at();
        lock.write(known);
    }
    const std::vector<NodeId> consoles = absent_consoles(desk);
    const std::set<NodeId> units = absent_timed_units(options.desk, desk, log.in_force(), began_at(), output);
    std::string words = fmt::format("A new incident begins after index {}.", began_at());
    if (!consoles.empty()) {
        words += fmt::format(" Not heard: console {}. Its waiting commands to units will be superseded.",
                             listed(consoles));
    }
    if (!units.empty()) {
        words += fmt::format("\nNot heard: unit {}. Until it is back, it can STILL START its timed command.",
                             listed(std::vector<NodeId>{units.begin(), units.end()}));
    }
    output.result({{"done", true},
                   {"incident_began_at", began_at()},
                   {"consoles_not_heard", consoles},
                   {"timed_units_not_heard", units}},
                  words);
    return ExitCode::ok;
}

}  // namespace

void add_new_incident_command(Command program) {
    Command command = program.subcommand(
        {"new-incident", "End a drill or an incident: drop all wanted positions, timed commands and sectors.",
         "emberline new-incident --register bundles --data data/3\n"
         "emberline new-incident --register bundles --data data/3 --after 212"});
    auto& options = command.state<NewIncidentOptions>();
    command
        .option("--after", options.after,
                "The last entry of the old incident; without this, it only says what it would drop")
        .value_name("INDEX");
    options.desk.add_options(command);
    command.on_run([&options](Output& output) { return begin_incident(options, output); });
}

}  // namespace emberline
