// Plays a scenario while consoles look at their tables of units, and judges those against the truth.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/frame/command.h"
#include "sim/mesh.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr Duration look_gap = 2s;

struct Options {
    std::filesystem::path scenario;
    std::size_t watchers = 1;
    std::size_t deaths = 5;
    int seconds = 400;
    bool states = false;
    bool links = false;
};

struct Tally {
    std::uint64_t frames = 0;
    std::uint64_t looks_at_living = 0;
    std::uint64_t wrongly_silent = 0;
    std::uint64_t wrong_states = 0;  // at the end
    std::optional<Duration> first_answer;
    std::set<std::pair<NodeId, NodeId>> shown;  // a console, and a death that it has shown
    Duration longest_unshown{};
};

UnitState state_of(NodeId id) {
    return {static_cast<std::uint8_t>(static_cast<unsigned>(id) % battery_percent_max),
            static_cast<unsigned>(id) % 3 == 0 ? "open" : "closed"};
}

void look(Mesh& mesh, NodeId console, const std::map<NodeId, TrueTime>& dead, Tally& tally) {
    const std::vector<NodeId> running = mesh.running();
    if (std::ranges::count(running, console) == 0) {
        return;
    }
    mesh.call(console, [&](Node& node, Instant now) {
        node.want_census(now, false);
        if (!tally.first_answer && !node.awaits_census()) {
            tally.first_answer = mesh.now() - TrueTime{};
        }
        for (const NodeId id : running) {
            ++tally.looks_at_living;
            tally.wrongly_silent += node.unit(now, id).heard == false ? 1 : 0;
        }
        for (const auto& [id, died] : dead) {
            if (node.unit(now, id).heard == false) {
                tally.shown.emplace(console, id);
            } else if (!tally.shown.contains({console, id})) {
                tally.longest_unshown = std::max<Duration>(tally.longest_unshown, mesh.now() - died);
            }
        }
    });
}

Tally watch(Mesh& mesh, const std::vector<NodeId>& consoles, const Options& options) {
    Tally tally;
    mesh.on_air = [&](const AirRecord&) { ++tally.frames; };
    std::map<NodeId, TrueTime> dead;
    const std::chrono::seconds length{options.seconds};
    while (mesh.now() < TrueTime{} + length) {
        if (mesh.now() >=
                TrueTime{} + length / 2 * (dead.size() + 1) / std::max<std::size_t>(options.deaths, 1) &&
            dead.size() < options.deaths) {
            dead[mesh.running().back()] = mesh.now();
            mesh.crash(mesh.running().back());
        }
        for (const NodeId console : consoles) {
            look(mesh, console, dead, tally);
        }
        mesh.run_for(look_gap);
    }
    mesh.on_air = {};
    for (const NodeId console : options.states ? consoles : std::vector<NodeId>{}) {
        mesh.call(console, [&](Node& node, Instant now) {
            tally.wrong_states += std::ranges::count_if(
                mesh.running(), [&](NodeId id) { return node.unit(now, id).state != state_of(id); });
        });
    }
    return tally;
}

nlohmann::json survey_links(Mesh& mesh, NodeId console) {
    const TrueTime began = mesh.now();
    std::uint64_t frames = 0;
    mesh.on_air = [&](const AirRecord&) { ++frames; };
    mesh.call(console, [](Node& node, Instant now) { node.want_links(now); });
    LinkSurvey survey{.is_under_way = true};
    Seconds mapping{};
    for (; survey.is_under_way; mesh.run_for(look_gap)) {
        mesh.call(console, [&](Node& node, Instant now) {
            const auto start = std::chrono::steady_clock::now();
            survey = node.links(now);
            mapping = std::chrono::steady_clock::now() - start;
        });
    }
    mesh.on_air = {};
    return {{"took_s", Seconds{mesh.now() - began}.count()},
            {"frames_per_node", static_cast<double>(frames) / static_cast<double>(mesh.running().size())},
            {"mapping_cpu_s", mapping.count()},
            {"sound", survey.map.sound.size()},
            {"weak", survey.map.weak.size()},
            {"apart", survey.map.apart},
            {"single_points", survey.map.single_points}};
}

ExitCode run(const Options& options, Output& output) {
    const Scenario scenario = load_scenario(options.scenario);
    std::vector<NodeId> consoles;
    for (const ScenarioNode& node : scenario.nodes) {
        if (node.role == Role::console && consoles.size() < options.watchers) {
            consoles.push_back(node.id);
        }
    }
    Mesh mesh{scenario};
    mesh.run_for(TrueTime{} - mesh.now());
    for (const NodeId id : options.states ? mesh.running() : std::vector<NodeId>{}) {
        mesh.call(id, [&](Node& node, Instant) { node.report_state(state_of(id)); });
    }
    const Tally tally = watch(mesh, consoles, options);
    nlohmann::json figures{
        {"frames_per_node_s",
         static_cast<double>(tally.frames) / static_cast<double>(scenario.nodes.size()) / options.seconds},
        {"wrongly_silent_percent",
         100 * static_cast<double>(tally.wrongly_silent) /
             static_cast<double>(std::max<std::uint64_t>(tally.looks_at_living, 1))},
        {"states_lacking", tally.wrong_states},
        {"first_answer_s", Seconds{tally.first_answer.value_or(Duration{})}.count()},
        {"death_shown_after_s", Seconds{tally.longest_unshown + look_gap}.count()}};
    if (options.links && !consoles.empty()) {
        figures["links"] = survey_links(mesh, consoles.front());
    }
    output.result(figures, figures.dump());
    return ExitCode::ok;
}

void add_options(Command program) {
    auto& options = program.state<Options>();
    program.option("SCENARIO", options.scenario, "A scenario file").required();
    program.option("--watchers", options.watchers, "So many consoles look, all the time");
    program.option("--deaths", options.deaths, "So many relays die in the first half");
    program.option("--seconds", options.seconds, "How long to watch")
        .between(1, std::chrono::seconds{24h}.count());
    program.flag("--states", options.states, "Every unit reports a battery level and a state");
    program.flag("--links", options.links, "The first console then calls a census of links");
    program.on_run([&options](Output& output) { return run(options, output); });
}

}  // namespace
}  // namespace emberline

int main(int argc, char** argv) {
    return emberline::run_program(
        {.name = "emberline-census",
         .summary = "Measures what watching the units costs, and how right their table is.",
         .example = "emberline-census scenarios/demo/scenario.toml --watchers 12"},
        emberline::add_options, argc, argv);
}
