#include <gmock/gmock.h>

#include "daemon/api/command_goal.h"

namespace emberline {
namespace {

TEST(InheritedCommand, AnInheritedCommandsSenderIsToldNotToWaitForItsTargets) {
    CommandReport report{.progress = {.state = CommandState::accepted,
                                      .index = 2,
                                      .receipts = {{NodeId{3}, ReceiptState::delivered}}},
                         .is_inherited = true};
    EXPECT_EQ(reach_of(report, Goal::accepted, 2, false), GoalReach::reached);
    EXPECT_EQ(reach_of(report, Goal::confirmed, 2, false), GoalReach::in_doubt);
    EXPECT_THAT(describe(report, {}), testing::HasSubstr("under a new key"));

    report.progress.receipts.front().state = ReceiptState::done;
    EXPECT_EQ(reach_of(report, Goal::confirmed, 2, false), GoalReach::reached);
}

}  // namespace
}  // namespace emberline
