#include "record/page/plots.h"

#include <algorithm>

#include "record/figures.h"
#include "record/page/chart.h"
#include "record/verdicts.h"

namespace emberline {
namespace {

// Okabe and Ito's colours, which colour-blind readers can tell apart.
constexpr std::array<std::string_view, 7> colours{"#0072b2", "#e69f00", "#009e73", "#cc79a7",
                                                  "#56b4e9", "#d55e00", "#f0e442"};
static_assert(colours.size() >= purpose_names.size());
constexpr std::string_view alarm_colour = "#c62828";
constexpr std::string_view fault_colour = "#f9e4d4";
constexpr double headroom = 1.1;

using Points = std::vector<ChartPoint>;

double top_of(const Points& points) {
    return points.empty() ? 0 : headroom * std::ranges::max(points, {}, &ChartPoint::y).y;
}

// A fault that never ends is marked at its start only, or it would shade the rest of the run.
void shade_faults(Chart& chart, const Scenario& scenario) {
    for (const Fault& fault : scenario.faults) {
        if (fault.at < scenario.duration) {
            chart.band(to_seconds(fault.at), to_seconds(fault.until == forever ? fault.at : fault.until),
                       {"fault", fault_colour});
        }
    }
}

Points shares_within(const RunReport& report, std::optional<double> CommandTiming::*step) {
    const std::vector<double> waits = sorted_waits(report.timings, step);
    Points points;
    for (std::size_t rank = 0; rank < waits.size() && waits[rank] != never; ++rank) {
        points.push_back({waits[rank], 100.0 * static_cast<double>(rank + 1) /
                                           static_cast<double>(report.timings.size())});
    }
    return points;
}

AirTally sum_of(std::span<const AirTally> tallies) {
    AirTally sum;
    for (const AirTally& tally : tallies) {
        sum += tally;
    }
    return sum;
}

// The time on air of the first so many purposes together, as steps, in percent of each node's time.
Points airtime_steps(const RunReport& report, std::size_t purposes) {
    const double percent_per_frame =
        100 * to_seconds(air_time(frame_bytes_max)) / report.bin_width / static_cast<double>(report.nodes);
    Points points;
    for (const AirBin& bin : report.air_bins) {
        if (!points.empty() && points.back().x < bin.from) {
            points.insert(points.end(), {{points.back().x, 0}, {bin.from, 0}});
        }
        const double percent = percent_per_frame * sum_of(std::span{bin.air}.first(purposes)).full_frames();
        points.insert(points.end(), {{bin.from, percent}, {bin.from + report.bin_width, percent}});
    }
    return points;
}

}  // namespace

std::string latency_plot(const Scenario& scenario, const RunReport& report) {
    Points arrived;
    Points late;
    for (const CommandTiming& timing : report.timings) {
        if (timing.everywhere) {
            (timing.everywhere == never ? late : arrived).push_back({timing.submitted, *timing.everywhere});
        }
    }
    Chart chart{{"submitted at, s", 0, report.duration}, {"everywhere time, s", 0, top_of(arrived)}};
    shade_faults(chart, scenario);
    chart.dots(arrived, {"a command", colours[0]});
    chart.dots(late, {"never everywhere", alarm_colour});
    if (!arrived.empty() && report.everywhere.p99 != never) {
        chart.limit(report.everywhere.p99, {"p99", colours[1]});
    }
    return chart.figure("Latency through the run");
}

std::string waiting_plot(const RunReport& report) {
    std::vector<Points> curves;
    double longest = 0;
    for (const WaitingStep& step : waiting_steps) {
        const Points& curve = curves.emplace_back(shares_within(report, step.wait));
        longest = std::max(longest, curve.empty() ? 0 : curve.back().x);
    }
    Chart chart{{"time since submit, s", 0, headroom * longest}, {"submitted commands, %", 0, 100}};
    for (std::size_t step = 0; step < curves.size(); ++step) {
        chart.line(curves[step], {waiting_steps[step].name, colours[curves.size() - 1 - step]});
    }
    return chart.figure("Where the waiting went");
}

std::string cost_plot(const Scenario& scenario, const RunReport& report) {
    std::vector<double> arrivals;
    arrivals.reserve(report.timings.size());
    for (const CommandTiming& timing : report.timings) {
        arrivals.push_back(timing.submitted + timing.everywhere.value_or(never));
    }
    std::ranges::sort(arrivals);
    Points cost;
    Points air_cost;
    AirTally sent;
    for (const AirBin& bin : report.air_bins) {
        if (bin.from < 0 || bin.from > report.last_delivery) {
            continue;
        }
        sent += sum_of(bin.air);
        const double until = bin.from + report.bin_width;
        const auto everywhere = std::ranges::upper_bound(arrivals, until) - arrivals.begin();
        if (const auto shares = static_cast<double>(everywhere) * static_cast<double>(report.nodes);
            shares > 0) {
            cost.push_back({until, static_cast<double>(sent.frames) / shares});
            air_cost.push_back({until, sent.full_frames() / shares});
        }
    }
    // The first seconds, with frames sent and little delivered yet, would flatten the rest.
    const double top = 2 * std::max(cost_promised, report.cost.value_or(0));
    Chart chart{{"time, s", 0, report.duration}, {"for each command and node", 0, top}};
    shade_faults(chart, scenario);
    chart.line(cost, {"cost", colours[0]});
    chart.line(air_cost, {"air cost", colours[2]});
    chart.limit(cost_promised, {"the promised bound", alarm_colour});
    return chart.figure("Cost since time 0");
}

std::string airtime_plot(const RunReport& report) {
    const double from = report.air_bins.empty() ? 0 : std::min(0.0, report.air_bins.front().from);
    Chart chart{{"time, s (the warm-up is negative)", from, report.duration},
                {"a node's time spent sending, %", 0, top_of(airtime_steps(report, purpose_names.size()))}};
    for (std::size_t purpose = purpose_names.size(); purpose-- > 0;) {
        if (std::ranges::any_of(report.air_bins,
                                [&](const AirBin& bin) { return bin.air[purpose].frames > 0; })) {
            chart.area(airtime_steps(report, purpose + 1), {purpose_names[purpose], colours[purpose]});
        }
    }
    return chart.figure("Where the airtime went");
}

}  // namespace emberline
