#include "daemon/host/pause_clock.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

TEST(PauseClock, APauseLastsUntilTheNodeIsSeenUnpausedOrDelivers) {
    const WallTime start{1h};
    PauseClock clock;
    clock.note(start, 7, true);
    clock.note(start + 5s, 7, true);
    EXPECT_EQ(clock.lasted(start + 10s, 7), 10s);
    EXPECT_EQ(clock.lasted(start + 10s, 8), 0s);
    clock.note(start + 10s, 8, true);
    EXPECT_EQ(clock.lasted(start + 15s, 8), 5s);
    clock.note(start + 15s, 8, false);
    EXPECT_EQ(clock.lasted(start + 20s, 8), 0s);
}

}  // namespace
}  // namespace emberline
