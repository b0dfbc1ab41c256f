#include "tools/forecast.h"

#include <algorithm>
#include <cmath>
#include <future>

#include "core/base/random.h"
#include "core/base/require.h"
#include "sim/recorded_run.h"

namespace emberline {
namespace {

constexpr double loss = 0.3;
constexpr std::size_t command_bytes = 200;
constexpr int light_rate = 1;
constexpr int busy_rate = 10;
constexpr int overload_rate = 40;
constexpr double headroom = 1.2;
// How long a run's load lasts, and how long its last command may then take.
constexpr double phase_s = 15;
constexpr double phase_hop_s = 0.3;

Scenario field_of(const Survey& survey) {
    Scenario field{.radio = {.range_m = survey.range_m, .loss_min = loss, .loss_max = loss}};
    for (const Unit& unit : survey.units) {
        field.nodes.push_back({.id = unit.id, .role = unit.role, .place = unit.place.value()});
    }
    // A console with no place may stand anywhere, and must not add a link that the site lacks.
    Random random{Seed{field.seed}};
    const bool has_none = std::ranges::count(survey.units, Role::console, &Unit::role) == 0;
    for (auto left = std::max<std::size_t>(survey.unplaced_consoles.size(), has_none ? 1 : 0); left > 0;
         --left) {
        field.nodes[random.below(field.nodes.size())].role = Role::console;
    }
    std::size_t consoles = 0;
    for (ScenarioNode& node : field.nodes) {
        node.role = node.role == Role::console && ++consoles <= consoles_max ? Role::console : Role::relay;
    }
    return field;
}

RunReport play(Scenario scenario, int rate, double load_s, const std::function<void(double)>& progress) {
    std::vector<NodeId> consoles;
    for (const ScenarioNode& node : scenario.nodes) {
        if (node.role == Role::console) {
            consoles.push_back(node.id);
        }
    }
    Random random{Seed{scenario.seed}};
    for (int command = 0; command < rate * load_s; ++command) {
        scenario.commands.push_back({.at = from_seconds(static_cast<double>(command) / rate),
                                     .console = consoles[random.below(consoles.size())],
                                     .bytes = command_bytes});
    }
    // What it carries is known when the load ends.
    scenario.duration = from_seconds(rate == overload_rate ? load_s : 2 * load_s);
    RecordedRun run = simulate(scenario, {}, make_transport, [&](TrueTime time) {
        progress(to_seconds(time + scenario.warmup) / to_seconds(scenario.duration + scenario.warmup));
    });
    require(!run.failure, "a site's simulation runs to its end");
    return std::move(run.report);
}

// While the load lasted. The report's goodput leaves out the start, and so flatters a run this short.
std::size_t carried_in(const RunReport& report) {
    std::size_t commands = 0;
    for (const ConsoleFigures& console : report.consoles) {
        commands += console.everywhere_in_load;
    }
    return commands;
}

}  // namespace

Forecast forecast_site(const Survey& survey, const std::function<void(double)>& progress) {
    const Scenario field = field_of(survey);
    const double load_s = phase_s + phase_hop_s * static_cast<double>(survey.hops_wide);
    const auto beside = [&](int rate) {
        return std::async(std::launch::async, play, field, rate, load_s, [](double) {});
    };
    auto light_run = beside(light_rate);
    auto overload_run = beside(overload_rate);
    const RunReport busy = play(field, busy_rate, load_s, progress);
    const RunReport light = light_run.get();
    const std::size_t carried =
        std::max({carried_in(light), carried_in(busy), carried_in(overload_run.get())});
    const double rate_max = static_cast<double>(carried) / load_s;
    // Near that rate a queue forms sooner or later, and one short run says nothing of the wait.
    const auto wait_s = [&](const RunReport& report, int rate) {
        return report.complete && report.everywhere.p99 < load_s && rate * headroom <= rate_max
                   ? std::optional{static_cast<int>(std::ceil(report.everywhere.p99))}
                   : std::nullopt;
    };
    return {.light_wait_s = wait_s(light, light_rate),
            .busy_wait_s = wait_s(busy, busy_rate),
            .commands_per_s = static_cast<int>(std::lround(rate_max))};
}

}  // namespace emberline
