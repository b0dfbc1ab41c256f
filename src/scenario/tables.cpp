
#include "scenario/tables.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "core/base/require.h"
#include "core/base/short_text.h"
#include "scenario/rezoning.h"
#include "table/text.h"

namespace emberline {
namespace {

Point place_in(const CsvReader& table, CsvColumn x, CsvColumn y) {
    return {table.number(x, -scenario_metres_max, scenario_metres_max),
            table.number(y, -scenario_metres_max, scenario_metres_max)};
}

TrueTime time_in(const CsvReader& table, CsvColumn column) {
    return from_seconds(table.number(column, 0, scenario_seconds_max));
}

std::string zone_in(const CsvReader& table, CsvColumn column) {
    const std::string_view text = table.text(column);
    return text.starts_with(zone_prefix) ? plain_name(text.substr(zone_prefix.size())) : "";
}

std::vector<NodeId> targets_in(const CsvReader& table, CsvColumn column, const Scenario& scenario) {
    if (const std::string zone = zone_in(table, column); !zone.empty()) {
        std::vector<NodeId> members = ever_in_zone(scenario, zone);
        if (members.empty()) {
            table.fail(column, "names a zone that no node is ever in");
        }
        return members;
    }
    std::set<NodeId> targets;
    std::istringstream words{std::string{table.text(column)}};
    for (std::string word; words >> word;) {
        const auto id = parse_number<std::uint16_t>(word);
        if (!id || !scenario.find(NodeId{*id})) {
            table.fail(column, "must be ids of the scenario's nodes, with spaces between");
        }
        targets.insert(NodeId{*id});
    }
    if (targets.size() > targets_max) {
        table.fail(column, fmt::format("names more than {} nodes", targets_max));
    }
    return {targets.begin(), targets.end()};
}

}  // namespace

NodeId known_node(const CsvReader& table, CsvColumn column, const Scenario& scenario) {
    const NodeId id = node_id_in(table, column);
    if (!scenario.find(id)) {
        table.fail(column, "is not one of the scenario's nodes");
    }
    return id;
}

std::string spaced_ids(std::span<const NodeId> nodes) {
    std::string text;
    for (const NodeId node : nodes) {
        text += text.empty() ? "" : " ";
        text += std::to_string(fmt::underlying(node));
    }
    return text;
}

void read_nodes(const std::filesystem::path& path, bool needs_positions, Scenario& scenario) {
    const Roster roster = read_roster(path);
    if (roster.units.size() > scenario_nodes_max) {
        throw InputError{fmt::format("{} has {} nodes, and a scenario has at most {}", path.string(),
                                     roster.units.size(), scenario_nodes_max)};
    }
    if (needs_positions) {
        roster.require_trusted_places();
    }
    for (const Unit& unit : roster.units) {
        if (needs_positions && !unit.place) {
            roster.fail(unit, "has no place; give x_m and y_m, or latitude and longitude");
        }
        scenario.nodes.push_back({.id = unit.id,
                                  .role = unit.role,
                                  .place = unit.place.value_or(Point{}),
                                  .label = unit.label,
                                  .wave = unit.wave});
    }
}

void read_moves(const std::filesystem::path& path, Scenario& scenario) {
    CsvReader table{path, {"t_s", "id", "x_m", "y_m"}};
    const CsvColumn time = table.column("t_s");
    const CsvColumn id = table.column("id");
    const CsvColumn x = table.column("x_m");
    const CsvColumn y = table.column("y_m");
    while (table.next()) {
        ScenarioNode& node = scenario.nodes[scenario.index_of(known_node(table, id, scenario))];
        node.moves.push_back({time_in(table, time), place_in(table, x, y)});
    }
    for (ScenarioNode& node : scenario.nodes) {
        std::ranges::stable_sort(node.moves, {}, &Waypoint::at);
    }
}

void read_links(const std::filesystem::path& path, Scenario& scenario) {
    CsvReader table{path, {"from", "to", "loss"}};
    const CsvColumn from = table.column("from");
    const CsvColumn to = table.column("to");
    const CsvColumn loss = table.column("loss");
    std::map<std::pair<NodeId, NodeId>, std::size_t> lines;
    std::vector<ListedLink>& links = scenario.radio.links.emplace();
    while (table.next()) {
        const ListedLink link{known_node(table, from, scenario), known_node(table, to, scenario),
                              table.number(loss, 0, 1)};
        if (link.from == link.to) {
            table.fail("a link must join two different nodes");
        }
        if (const auto [earlier, is_new] = lines.try_emplace({link.from, link.to}, table.line()); !is_new) {
            table.fail(fmt::format("this link is already on line {}", earlier->second));
        }
        links.push_back(link);
    }
}

void read_commands(const std::filesystem::path& path, Scenario& scenario) {
    CsvReader table{path, {"t_s", "console", "bytes"}};
    const CsvColumn time = table.column("t_s");
    const CsvColumn console = table.column("console");
    const CsvColumn bytes = table.column("bytes");
    const auto targets = table.find_column("targets");
    const auto urgent = table.find_column("urgent");
    while (table.next()) {
        const NodeId id = known_node(table, console, scenario);
        if (scenario.nodes[scenario.index_of(id)].role != Role::console) {
            table.fail(console, "is a relay, and only consoles take commands");
        }
        scenario.commands.push_back(
            {.at = time_in(table, time),
             .console = id,
             .bytes = static_cast<std::size_t>(table.integer(bytes, 1, command_bytes_max)),
             .targets = targets ? targets_in(table, *targets, scenario) : std::vector<NodeId>{},
             .urgent = urgent && !table.text(*urgent).empty() && table.integer(*urgent, 0, 1) == 1,
             .zone = targets ? zone_in(table, *targets) : ""});
    }
    std::ranges::stable_sort(scenario.commands, {}, &OfferedCommand::at);
}

}  // namespace emberline
