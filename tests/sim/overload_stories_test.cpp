// The most consoles, strewn over an even field, are given more than the air carries.
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

constexpr std::size_t long_payload = 1000;

// Every fifth of 81 nodes is a relay.
Scenario field_of_most_consoles() {
    const std::vector<Point> grid = grid_of(consoles_max + 17);
    std::vector<Point> places;
    for (const bool is_relay : {false, true}) {
        for (std::size_t place = 0; place < grid.size(); ++place) {
            if ((place % 5 == 0) == is_relay) {
                places.push_back(grid[place]);
            }
        }
    }
    return field(places, consoles_max);
}

// Three urgent commands follow the long ones, and the run ends with most of those still queued.
void overload(std::size_t senders) {
    Scenario scenario = field_of_most_consoles();
    for (std::size_t command = 0; command < 640; ++command) {
        scenario.commands.push_back(
            {1s, node(1 + command % senders * (consoles_max / senders)), long_payload});
    }
    for (int close = 0; close < 3; ++close) {
        scenario.commands.push_back(
            {.at = 4s + close * 8s, .console = node(1 + 22 * close), .bytes = 20, .urgent = true});
    }
    const RunReport report = play_safely(scenario, 45s);
    figure("stall_s", report.stall);
    figure("urgent_s", report.urgent.max);
    figure("everywhere", static_cast<double>(report.counts.everywhere));
}

SEEDED_STORY(OverloadStory, TheOrderGoesOnWhenAllOfTheMostConsolesGetLongQueuesAtOnce) {
    overload(consoles_max);
}

SEEDED_STORY(OverloadStory, TheOrderGoesOnWhenEightOfTheMostConsolesGetLongQueuesAtOnce) {
    overload(8);
}

// A lone command is stamped at once, so no console can know of the others'.
TEST(OpenBug, TheOrderGoesOnWhenEachOfTheMostConsolesGetsOneLongCommandAtTheSameMoment) {
    Scenario scenario = field_of_most_consoles();
    for (const NodeId console : nodes(1, consoles_max)) {
        scenario.commands.push_back({1s, console, long_payload});
    }
    const RunReport report = play_safely(scenario, 12s);
    ASSERT_EQ(report.stamped.count, consoles_max);
    expect_open_bug([&] { EXPECT_LT(report.stall, 8); });  // known issue: all-at-once
}

}  // namespace
}  // namespace emberline
