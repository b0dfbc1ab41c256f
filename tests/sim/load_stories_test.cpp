// Long commands, and loads that part of the field cannot carry.
#include "sim/stories.h"

namespace emberline {
namespace {

// With its retry tag, this payload makes the longest body that is one fragment.
constexpr std::size_t longest_single_payload = 221;

TEST(LoadStory, TheLongestCommandOfOneFrameIsCarriedAtThePeakRate) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 30, 0s, 15s);
    for (auto& command : scenario.commands) {
        command.bytes = longest_single_payload;
    }
    const RunReport report = play(scenario, 30s);
    EXPECT_LE(report.everywhere.p99, 5);
    EXPECT_LE(report.cost, 0.6);
}

}  // namespace
}  // namespace emberline
