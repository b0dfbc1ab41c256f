#include <gtest/gtest.h>

#include "core/service/console/addressing.h"

namespace emberline {
namespace {

TEST(LookedUpName, IsStaleIfItMovesBeforeTheConsoleTakesItsCommand) {
    constexpr NodeId gate{5};
    RosterLog roster{FoundingRoster{{{{gate, "east-gate"}}}}};
    Submission submission{.targets = roster.called("east-gate"), .by_name = true};
    submission.keeps_roster_number = true;
    roster.apply(1, UnitRecord{.number = 1, .amended = {{{gate}, true}, {{NodeId{6}, "east-gate"}}}});
    ASSERT_EQ(complete_address(submission, roster), std::nullopt);
    EXPECT_TRUE(roster.has_lost_name(gate, submission.roster_number, 2));
}

}  // namespace
}  // namespace emberline
