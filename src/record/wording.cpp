#include "record/wording.h"

#include <algorithm>
#include <boost/range/join.hpp>

#include "record/figures.h"

namespace emberline {
namespace {

constexpr std::size_t last_nodes_shown = 5;

std::string percent_text(std::uint64_t part, std::uint64_t whole) {
    return whole == 0 ? "-"
                      : fmt::format("{:.0f}%", 100 * static_cast<double>(part) / static_cast<double>(whole));
}

std::string last_nodes_text(const RunReport& report) {
    std::vector<std::string> nodes;
    for (const LastNode& last :
         std::span{report.last_nodes}.first(std::min(last_nodes_shown, report.last_nodes.size()))) {
        nodes.push_back(fmt::format("node {} ({})", fmt::underlying(last.node),
                                    percent_text(last.commands, report.everywhere.count)));
    }
    return fmt::format("{}", fmt::join(nodes, ", "));
}

std::string never_connected_text(const RunReport& report) {
    constexpr std::size_t named_max = 10;
    const std::size_t count = report.never_connected.size();
    std::string text = count == 1 ? "node" : "nodes";
    for (std::size_t at = 0; at < std::min(count, named_max); ++at) {
        text += fmt::format("{} {}", at == 0 ? "" : ",", static_cast<int>(report.never_connected[at]));
    }
    if (count > named_max) {
        text += fmt::format(" and {} more", count - named_max);
    }
    return text + "; the figures are for the others";
}

}  // namespace

TextTable waiting_table(const RunReport& report) {
    TextTable table{{"from submit to", "p50", "p90", "p99", "max"}};
    for (const WaitingStep& step : boost::join(waiting_steps, narrower_waits)) {
        if (const Spread& spread = report.*step.spread; spread.count > 0) {
            table.push_back({std::string{step.name}, seconds_text(spread.p50), seconds_text(spread.p90),
                             seconds_text(spread.p99), seconds_text(spread.max)});
        }
    }
    return table;
}

TextTable airtime_table(const RunReport& report) {
    TextTable table{{"airtime for", "frames", "mean bytes", "cost", "air cost", "arrived", "collided"}};
    for (std::size_t purpose = 0; purpose < report.air.size(); ++purpose) {
        const AirTally& air = report.air[purpose];
        const std::uint64_t in_reach = air.arrived + air.collided + air.lost + air.unheard;
        if (air.frames > 0) {
            table.push_back({std::string{purpose_names[purpose]}, fmt::to_string(air.frames),
                             fmt::to_string(air.bytes / air.frames),
                             cost_text(report.per_command_and_node(static_cast<double>(air.frames))),
                             cost_text(report.per_command_and_node(air.full_frames())),
                             percent_text(air.arrived, in_reach), percent_text(air.collided, in_reach)});
        }
    }
    return table;
}

std::vector<std::pair<std::string, std::string>> figure_lines(const RunReport& report) {
    const CommandCounts& counts = report.counts;
    std::vector<std::pair<std::string, std::string>> lines{
        {"field", fmt::format("{} nodes with {:.1f} neighbours each, for {:g} s", report.nodes,
                              report.mean_neighbours, report.duration)},
        {"commands", fmt::format("{} submitted, {} accepted, {} delivered everywhere", counts.submitted,
                                 counts.accepted, counts.everywhere)}};
    if (!report.never_connected.empty()) {
        lines.emplace_back("never connected", never_connected_text(report));
    }
    if (!report.complete) {
        lines.emplace_back("late", report.first_late);
    }
    if (counts.unconfirmed > 0) {
        lines.emplace_back("unconfirmed",
                           fmt::format("{} of {} commands whose console and targets stayed connected",
                                       counts.unconfirmed, report.confirmed.count));
    }
    if (report.everywhere.count > 0) {
        lines.emplace_back("everywhere time",
                           fmt::format("p50 {}, p99 {}", seconds_text(report.everywhere.p50),
                                       seconds_text(report.everywhere.p99)));
    }
    lines.emplace_back("goodput", fmt::format("{:.1f} commands a second", report.goodput));
    lines.emplace_back("cost",
                       fmt::format("{} (air cost {}; {:.3f} frames a node a second)", cost_text(report.cost),
                                   cost_text(report.air_cost), report.frames_per_node_second));
    lines.emplace_back("stall",
                       fmt::format("{}, from {:.1f} s", seconds_text(report.stall), report.stall_from));
    if (!report.heals.empty()) {
        const Heal heal = std::ranges::max(report.heals, {}, &Heal::catch_up);
        lines.emplace_back("catch-up time", fmt::format("{} for {} commands, after the heal at {:g} s",
                                                        seconds_text(heal.catch_up), heal.backlog, heal.at));
    }
    if (!report.resumes.empty()) {
        lines.emplace_back("resume time",
                           seconds_text(std::ranges::max(report.resumes, {}, &Resume::took).took));
    }
    if (!report.last_nodes.empty()) {
        lines.emplace_back("most often last", last_nodes_text(report));
    }
    return lines;
}

}  // namespace emberline
