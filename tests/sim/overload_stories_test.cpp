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

TEST(OpenBug, TheOrderGoesOnWhenAllOfTheMostConsolesGetLongQueuesAtOnce) {
    Scenario scenario = field_of_most_consoles();
    for (std::size_t command = 0; command < 10 * consoles_max; ++command) {
        scenario.commands.push_back({1s, node(1 + command % consoles_max), long_payload});
    }
    const RunReport report = play_safely(scenario, 12s);
    ASSERT_GT(report.stamped.count, 0U);
    expect_open_bug([&] { EXPECT_LT(report.stall, 8); });  // known issue: many-consoles
}

}  // namespace
}  // namespace emberline
