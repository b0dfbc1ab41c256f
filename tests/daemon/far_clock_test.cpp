#include "daemon/client/far_clock.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

TEST(FarClock, ItNeverLagsAndFollowsItsQuickestRequest) {
    const WallTime start{100s};  // when the node's clock read 0
    FarClock clock;
    clock.hear({"boot", 6000}, start, start + 7s);
    EXPECT_GE(clock.at(start + 7s).value().ms, 7000);
    clock.hear({"boot", 8010}, start + 8s, start + 9s);
    clock.hear({"boot", 15000}, start + 9s, start + 16s);
    EXPECT_EQ(clock.at(start + 18s).value().ms, 18020);
}

TEST(FarClock, ItsLeastReadingNeverLeadsAndFollowsItsQuickestAnswer) {
    const WallTime start{100s};
    FarClock clock;
    clock.hear({"boot", 10}, start, start + 6s);
    EXPECT_LE(clock.least_at(start + 7s).ms, 7000);
    clock.hear({"boot", 7990}, start + 2s, start + 8s);
    clock.hear({"boot", 9010}, start + 9s, start + 15s);
    EXPECT_EQ(clock.least_at(start + 18s).ms, 17980);
}

}  // namespace
}  // namespace emberline
