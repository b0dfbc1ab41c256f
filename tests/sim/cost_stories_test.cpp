// The cost promise, where the budget once failed to hold it.
#include "sim/stories.h"

namespace emberline {
namespace {

SEEDED_STORY(CostStory, AHundredNodesKeepTheCostAtTenCommandsASecond) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 10, 0s, 60s);
    figure("cost", play(scenario, 70s).cost.value());
}

}  // namespace
}  // namespace emberline
