#include <gtest/gtest.h>

#include "airlink/write_pacer.h"
#include "medium/pace.h"

namespace emberline::airlink {
namespace {

using namespace std::chrono_literals;

constexpr WallTime wall{};
constexpr Instant clock{};

TEST(Pace, MakesUpAHiccupButDoesNotRaceAfterAStall) {
    Pace pace{1, 0s, wall};
    EXPECT_EQ(pace.allowed(0s, wall + 100ms), 100ms);
    EXPECT_LT(pace.allowed(100ms, wall + 60s), 1s);
    EXPECT_LT(pace.allowed(1s, wall + 61s), 2s);
}

TEST(WritePacer, SlowMotionDoesNotShortenAWrite) {
    WritePacer write;
    write.start(clock, wall);
    write.finish(wall + 7ms);
    EXPECT_FALSE(write.is_due(clock + 6ms));
    EXPECT_EQ(write.next_look(clock + 1ms, std::nullopt), clock + 7ms);
    EXPECT_EQ(write.next_look(clock + 1ms, WakeGrid{clock, 5ms}), clock + 10ms);
    EXPECT_TRUE(write.is_due(clock + 7ms));
}

TEST(WritePacer, ACrowdedDiskStopsTimeInsteadOfDelayingTheNode) {
    WritePacer write;
    write.start(clock, wall);
    EXPECT_FALSE(write.holds_time(clock + write_time_max - 1us));
    EXPECT_TRUE(write.holds_time(clock + write_time_max));

    write.finish(wall + 2s);
    EXPECT_FALSE(write.holds_time(clock + write_time_max));
    EXPECT_TRUE(write.is_due(clock + write_time_max));
}

}  // namespace
}  // namespace emberline::airlink
