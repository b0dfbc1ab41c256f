// What a node that has lived through leaps can tell a boot about the time before them.
#include <gtest/gtest.h>

#include "core/health/trusted_time.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr Stamp minute = 1min / stamp_tick;

// The namer's first run begins at minute 1. Each lasts a minute, and each leap is of ten.
bool boot_bounds_time_since(Stamp stamp, int leaps) {
    Instant now;
    Stamp time = minute;
    TrustedTime namer;
    namer.observe(now, time);
    namer.vouch(time);
    for (int leap = 0; leap < leaps; ++leap) {
        namer.observe(now += 1min, time += minute);
        namer.follow_order(time, 0, true);
        namer.observe(now, time += 10 * minute);
    }
    TrustedTime boot;
    boot.observe(now, time);
    boot.vouch(namer.unbroken_since(now, time).value());
    for (const TrustedTime::Run run : namer.runs_to_tell()) {
        boot.vouch_for_earlier(run);
    }
    return boot.bounds_time_since(now, time, stamp);
}

TEST(EarlierRun, ABootBoundsJustWhatItsNamerHadInOrderBeforeALeap) {
    EXPECT_FALSE(boot_bounds_time_since(minute, 1));
    EXPECT_TRUE(boot_bounds_time_since(minute + 1, 1));
    EXPECT_TRUE(boot_bounds_time_since(2 * minute, 1));
    EXPECT_FALSE(boot_bounds_time_since(2 * minute + 1, 1));
}

TEST(EarlierRun, AndWhatItHadBeforeTheLastLeapButOne) {
    EXPECT_TRUE(boot_bounds_time_since(13 * minute, 2));
    EXPECT_TRUE(boot_bounds_time_since(2 * minute, 2));
    EXPECT_FALSE(boot_bounds_time_since(2 * minute + 1, 2));
}

TEST(EarlierRun, OpenBugAndWhatItHadFiveLeapsAgo) {
    ASSERT_TRUE(boot_bounds_time_since(2 * minute, 4));
    expect_open_bug([] { EXPECT_TRUE(boot_bounds_time_since(2 * minute, 5)); });
}

}  // namespace
}  // namespace emberline
