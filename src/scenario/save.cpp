#include <fmt/format.h>
#include <toml++/toml.h>

#include <sstream>

#include "core/base/names.h"
#include "scenario/command_lines.h"
#include "scenario/scenario.h"
#include "scenario/tables.h"
#include "table/csv_writer.h"
#include "table/files.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

using fmt::underlying;

double to_milliseconds(Duration time) {
    return std::chrono::duration<double, std::milli>{time}.count();
}

std::string zone_list(const std::vector<std::string>& zones) {
    return fmt::to_string(fmt::join(zones, ";"));
}

void save_field(const Scenario& scenario, const fs::path& folder) {
    CsvWriter nodes{folder / "nodes.csv", {"id", "role", "x_m", "y_m", "name", "zones"}};
    CsvWriter moves{folder / "moves.csv", {"t_s", "id", "x_m", "y_m"}};
    for (const ScenarioNode& node : scenario.nodes) {
        nodes.integer(underlying(node.id)).text(role_name(node.role));
        nodes.number(node.place.x_m).number(node.place.y_m);
        nodes.text(node.label.name).text(zone_list(node.label.zones)).end_row();
        for (const Waypoint& move : node.moves) {
            moves.number(to_seconds(move.at), time_decimals).integer(underlying(node.id));
            moves.number(move.place.x_m).number(move.place.y_m).end_row();
        }
    }
    nodes.finish();
    moves.finish();
}

void save_commands(const Scenario& scenario, const fs::path& folder) {
    CsvWriter table{folder / "commands.csv", {"t_s", "console", "bytes", "targets", "urgent"}};
    for (const OfferedCommand& command : scenario.commands) {
        table.number(to_seconds(command.at), time_decimals).integer(underlying(command.console));
        table.integer(command.bytes)
            .text(command.zone.empty() ? spaced_ids(command.targets)
                                       : std::string{zone_prefix} + command.zone);
        table.integer(command.urgent ? 1 : 0).end_row();
    }
    table.finish();
}

void save_links(std::span<const ListedLink> links, const fs::path& folder) {
    CsvWriter table{folder / "links.csv", {"from", "to", "loss"}};
    for (const ListedLink& link : links) {
        table.integer(underlying(link.from)).integer(underlying(link.to)).number(link.loss).end_row();
    }
    table.finish();
}

toml::table radio_table(const RadioSpec& radio) {
    toml::table table{{"model", name_of(radio.model, radio_model_names)},
                      {"turnaround_us", radio.turnaround.count()},
                      {"timing_error_us", radio.timing_error.count()}};
    if (radio.links) {
        table.insert("links", "links.csv");
    } else {
        table.insert("range_m", radio.range_m);
        table.insert("loss", toml::array{radio.loss_min, radio.loss_max});
    }
    if (radio.model == RadioModel::sinr) {
        table.insert("path_loss_exponent", radio.terrain.path_loss_exponent);
        table.insert("shadowing_db", radio.terrain.shadowing_db);
        table.insert("fading_db", radio.terrain.fading_db);
        table.insert("fading_s", to_seconds(radio.terrain.fading_time));
    }
    if (radio.burst) {
        table.insert("burst_ms", to_milliseconds(*radio.burst));
    }
    return table;
}

toml::array id_array(const std::vector<NodeId>& ids) {
    toml::array array;
    for (const NodeId id : ids) {
        array.push_back(underlying(id));
    }
    return array;
}

toml::table fault_table(const Fault& fault) {
    toml::table table{{"at_s", to_seconds(fault.at)},
                      {"kind", name_of(fault.kind, fault_kind_names)},
                      {"nodes", id_array(fault.nodes)}};
    if (fault.until != forever) {
        table.insert("for_s", to_seconds(fault.until - fault.at));
    }
    if (fault.kind == FaultKind::rollback) {
        table.insert("age_s", to_seconds(fault.age));
    }
    if (fault.kind == FaultKind::slow_disk) {
        table.insert("sync_ms", to_milliseconds(fault.sync_time));
    }
    return table;
}

toml::table link_table(const IpLink& link) {
    toml::array outages;
    for (const auto& [start, end] : link.outages) {
        outages.push_back(to_seconds(start));
        outages.push_back(to_seconds(end));
    }
    return toml::table{
        {"listener", underlying(link.listener)},
        {"nodes", id_array({link.dialler})},
        {"delay_ms", toml::array{to_milliseconds(link.delays[0]), to_milliseconds(link.delays[1])}},
        {"jitter_ms", to_milliseconds(link.jitter)},
        {"kbit_s", link.kbit_s},
        {"outages_s", outages}};
}

}  // namespace

void save_scenario(const Scenario& scenario, const fs::path& folder) {
    fs::create_directories(folder);
    save_field(scenario, folder);
    save_commands(scenario, folder);
    if (scenario.radio.links) {
        save_links(*scenario.radio.links, folder);
    }
    toml::array faults;
    for (const Fault& fault : scenario.faults) {
        faults.push_back(fault_table(fault));
    }
    toml::table load{{"commands", "commands.csv"}};
    if (const auto [least, most] = scenario.acting; most > Duration{}) {
        load.insert("act_s", toml::array{to_seconds(least), to_seconds(most)});
    }
    for (const auto& [key, lines] : {std::pair{"texts", &scenario.texts}, {"samples", &scenario.samples}}) {
        if (!lines->empty()) {
            const std::string file = std::string{key} + ".txt";
            write_command_lines(folder / file, *lines);
            load.insert(key, file);
        }
    }
    toml::table document{{"name", scenario.name},
                         {"seed", static_cast<std::int64_t>(scenario.seed)},
                         {"warmup_s", to_seconds(scenario.warmup)},
                         {"duration_s", to_seconds(scenario.duration)},
                         {"radio", radio_table(scenario.radio)},
                         {"field", toml::table{{"nodes", "nodes.csv"}, {"moves", "moves.csv"}}},
                         {"load", load},
                         {"fault", faults}};
    for (const Rezoning& rezoning : scenario.rezonings) {
        document.emplace<toml::array>("rezoning")
            .first->second.as_array()
            ->push_back(toml::table{{"at_s", to_seconds(rezoning.at)},
                                    {"console", underlying(rezoning.console)},
                                    {"nodes", id_array(rezoning.nodes)},
                                    {"zones", zone_list(rezoning.zones)}});
    }
    for (const IpLink& link : scenario.ip_links) {
        document.emplace<toml::array>("ip_link").first->second.as_array()->push_back(link_table(link));
    }
    std::ostringstream text;
    text << document << '\n';
    write_text_file(folder / scenario_file_name, text.str());
}

}  // namespace emberline
