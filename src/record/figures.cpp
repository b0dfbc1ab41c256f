#include "record/figures.h"

#include <algorithm>
#include <boost/range/join.hpp>
#include <map>

namespace emberline {
namespace {

// What goodput over the whole load allows for the first command to cross the field.
constexpr double goodput_allowance_s = 5;
// More would not show in a plot.
constexpr int air_bins_max = 1000;

std::size_t count_everywhere(std::span<const CommandTiming> timings, double from, double until) {
    return static_cast<std::size_t>(std::ranges::count_if(timings, [&](const CommandTiming& timing) {
        const double at = timing.submitted + timing.everywhere.value_or(never);
        return from <= at && at <= until;
    }));
}

double goodput_of(std::span<const CommandTiming> timings, LoadSpan load) {
    const double length = load.until - load.from;
    if (length <= 0) {
        return 0;
    }
    const auto rate = [&](double from, double seconds) {
        return static_cast<double>(count_everywhere(timings, from, load.until)) / seconds;
    };
    const double settled = rate(load.from + length / 3, length * 2 / 3);
    return length > goodput_allowance_s ? std::min(settled, rate(load.from, length - goodput_allowance_s))
                                        : settled;
}

std::vector<LastNode> last_nodes_of(std::span<const CommandTiming> timings, double p99) {
    std::map<NodeId, LastNode> by_id;
    for (const CommandTiming& timing : timings) {
        if (timing.last_node != no_node) {
            LastNode& last = by_id.try_emplace(timing.last_node, LastNode{timing.last_node}).first->second;
            ++last.commands;
            last.slowest_commands += timing.everywhere >= p99 ? 1 : 0;
        }
    }
    std::vector<LastNode> nodes;
    nodes.reserve(by_id.size());
    for (const auto& [id, last] : by_id) {
        nodes.push_back(last);
    }
    std::ranges::stable_sort(nodes, std::greater{}, &LastNode::commands);
    return nodes;
}

std::vector<ConsoleFigures> consoles_of(std::span<const CommandTiming> timings, LoadSpan load) {
    std::map<NodeId, std::vector<CommandTiming>> by_console;
    for (const CommandTiming& timing : timings) {
        by_console[timing.console].push_back(timing);
    }
    std::vector<ConsoleFigures> consoles;
    consoles.reserve(by_console.size());
    for (const auto& [id, own] : by_console) {
        consoles.push_back({id, own.size(), count_everywhere(own, load.from, load.until),
                            spread_of(sorted_waits(own, &CommandTiming::everywhere))});
    }
    return consoles;
}

}  // namespace

Spread spread_of(std::span<const double> sorted) {
    if (sorted.empty()) {
        return {};
    }
    const auto percentile = [&](std::size_t percent) {
        return sorted[(sorted.size() * percent + 99) / 100 - 1];
    };
    return {sorted.size(), percentile(50), percentile(90), percentile(99), sorted.back()};
}

std::vector<double> sorted_waits(std::span<const CommandTiming> timings,
                                 std::optional<double> CommandTiming::*step) {
    std::vector<double> waits;
    for (const CommandTiming& timing : timings) {
        if (const std::optional<double> wait = timing.*step) {
            waits.push_back(*wait);
        }
    }
    std::ranges::sort(waits);
    return waits;
}

LoadSpan load_span(const Scenario& scenario) {
    if (scenario.commands.empty()) {
        return {};
    }
    return {to_seconds(scenario.commands.front().at),
            to_seconds(std::min(scenario.commands.back().at, scenario.duration))};
}

void add_time_figures(const Scenario& scenario, RunReport& report) {
    report.gap = spread_of(sorted_waits(report.timings, &CommandTiming::gap));
    for (const WaitingStep& step : boost::join(waiting_steps, narrower_waits)) {
        report.*step.spread = spread_of(sorted_waits(report.timings, step.wait));
    }
    report.goodput = goodput_of(report.timings, load_span(scenario));
    report.last_nodes = last_nodes_of(report.timings, report.everywhere.p99);
    report.consoles = consoles_of(report.timings, load_span(scenario));
}

Duration air_bin_width(const Scenario& scenario) {
    return std::chrono::ceil<std::chrono::seconds>((scenario.warmup + scenario.duration) / air_bins_max +
                                                   Duration{1});
}

TrueTime air_bin_start(TrueTime time, Duration width) {
    return time - (time % width + width) % width;
}

void add_air_figures(const Record& record, TrueTime last_delivery, RunReport& report) {
    const Duration width = air_bin_width(record.scenario);
    std::map<TrueTime, AirByPurpose> bins;
    AirTally costed;
    AirTally since_zero;
    record.air([&](const AirRow& row) {
        const auto purpose = static_cast<std::size_t>(row.purpose);
        bins[air_bin_start(row.at, width)][purpose] += row.tally;
        if (row.at < TrueTime::zero()) {
            return;
        }
        since_zero += row.tally;
        if (row.at <= last_delivery) {
            costed += row.tally;
            report.air[purpose] += row.tally;
        }
    });
    report.cost = report.per_command_and_node(static_cast<double>(costed.frames));
    report.air_cost = report.per_command_and_node(costed.full_frames());
    report.frames_per_node_second =
        static_cast<double>(since_zero.frames) / static_cast<double>(report.nodes) / report.duration;
    report.bin_width = to_seconds(width);
    for (const auto& [from, air] : bins) {
        report.air_bins.push_back({to_seconds(from), air});
    }
}

}  // namespace emberline
