#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/frame/wording.h"
#include "cli/operate/node_target.h"
#include "cli/operate/unit_words.h"
#include "daemon/api/command_goal.h"
#include "daemon/http/url.h"

namespace emberline {
namespace {

using nlohmann::json;
using Row = std::array<std::string, 7>;

struct NodesOptions {
    NodeTarget node;
    std::optional<std::string> target;
    bool no_wait = false;
    bool stale = false;
    Timeout timeout{census_patience};
};

Row row_of(const json& unit) {
    // The column before it says so already.
    const bool is_heard = unit.at("heard") == true;
    return {unit.at("node").dump(), text_in(unit.at("name")),
            heard_words(unit),      is_heard ? condition_words(unit, true) : "",
            battery_words(unit),    state_words(unit),
            command_words(unit)};
}

std::string table_of(const std::vector<json>& units) {
    std::vector<Row> rows{{"NODE", "NAME", "HEARD", "CONDITION", "BATTERY", "STATE", "LAST COMMAND"}};
    std::ranges::transform(units, std::back_inserter(rows), row_of);
    std::array<std::size_t, std::tuple_size_v<Row>> widths{};
    for (const Row& row : rows) {
        std::ranges::transform(row, widths, widths.begin(), [](const std::string& cell, std::size_t width) {
            return std::max(cell.size(), width);
        });
    }
    std::string words;
    for (const Row& row : rows) {
        for (std::size_t column = 0; column + 1 < row.size(); ++column) {
            words += fmt::format("{:{}}  ", row.at(column), widths.at(column));
        }
        words += row.back() + '\n';
    }
    return words;
}

std::vector<json> read_units(const NodesOptions& options) {
    std::string target = fmt::format("/v1/nodes?wait={}&stale={}", !options.no_wait, options.stale);
    target += options.target ? "&target=" + url_encoded(*options.target) : "";
    return options.node.lines_of(options.timeout.applied_to({.target = target}, options.node.address()));
}

ExitCode show_nodes(const NodesOptions& options, Output& output) {
    if (!options.no_wait) {
        output.progress(0, "asking the units, which takes about half a minute");
    }
    const std::vector<json> units = read_units(options);
    const auto count_of = [&](const json& heard) {
        return std::ranges::count_if(units, [&](const json& unit) { return unit.at("heard") == heard; });
    };
    const auto silent = count_of(false);
    const auto unknown = count_of(nullptr);
    const auto troubled = std::ranges::count_if(units, is_in_trouble) - silent;
    output.result(
        {{"nodes", units}},
        fmt::format("{}{}: {} heard, {} silent{}.{}", table_of(units), counted(units.size(), "unit"),
                    count_of(true), silent, unknown > 0 ? fmt::format(", {} unknown", unknown) : "",
                    troubled > 0 ? fmt::format(" {} in trouble.", troubled) : ""));
    if (silent + troubled > 0) {
        return ExitCode::negative;
    }
    return unknown > 0 ? ExitCode::undecided : ExitCode::ok;
}

}  // namespace

void add_nodes_command(Command program) {
    Command command = program.subcommand({"nodes",
                                          "Show which units answer, their states and their last commands. "
                                          "Exits with 1 if any is silent or in trouble.",
                                          "emberline nodes\n"
                                          "emberline nodes zone:north"});
    auto& options = command.state<NodesOptions>();
    command.option("TARGET", options.target, "Only this unit, by id or name, or zone:NAME");
    command.flag("--no-wait", options.no_wait, "Show what the console knows now, while it asks");
    command.flag("--stale", options.stale,
                 "Ask a console that has not caught up, though it may lack commands");
    options.timeout.add_option(command).between(0, patience_max.count());
    options.node.add_options(command);
    command.on_run([&options](Output& output) { return show_nodes(options, output); });
}

}  // namespace emberline
