// An entry tells its wait only if both bounds that readers draw from that are true.
#include <gtest/gtest.h>

#include "core/support/console_rig.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

unsigned wait_told(Duration waited, Duration doubt) {
    ConsoleRig rig;
    rig.admit();
    Submission open = lasting("open", {NodeId{7}});
    open.waited = waited;
    open.doubtful_wait = doubt;
    rig.submit(open);
    return open_entry(1, rig.stamp_entry()).waited_s;
}

TEST(DoubtfulWait, CostsNoGreatestAgeWithinOneSecond) {
    EXPECT_EQ(wait_told(0ms, 500ms), 1U);
    EXPECT_EQ(wait_told(2100ms, 400ms), 3U);
    EXPECT_EQ(wait_told(0ms, 1500ms), waited_unknown);
}

}  // namespace
}  // namespace emberline
