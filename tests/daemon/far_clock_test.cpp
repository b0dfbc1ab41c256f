#include "daemon/client/far_clock.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

TEST(FarClock, ItNeverLagsAndFollowsItsQuickestRequest) {
    const WallTime start{100s};  // when the node's clock read 0
    FarClock clock;
    clock.hear({"boot", 6000}, start);
    EXPECT_GE(clock.at(start + 7s).value().ms, 7000);
    clock.hear({"boot", 8010}, start + 8s);
    clock.hear({"boot", 15000}, start + 9s);
    EXPECT_EQ(clock.at(start + 18s).value().ms, 18020);
}

}  // namespace
}  // namespace emberline
