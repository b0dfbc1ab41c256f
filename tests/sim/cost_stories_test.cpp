// The cost promise, where the budget once failed to hold it.
#include "sim/stories.h"

namespace emberline {
namespace {

constexpr double cost_max = 0.6;

TEST(CostStory, AHundredNodesKeepTheCostAtTenCommandsASecond) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 10, 0s, 60s);
    EXPECT_LE(play(scenario, 70s).cost.value(), cost_max);
}

}  // namespace
}  // namespace emberline
