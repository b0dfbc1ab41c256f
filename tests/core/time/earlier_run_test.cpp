// What a node that has lived through leaps can tell a boot about the time before them.
#include <gtest/gtest.h>

#include "core/time/trusted_time.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr Stamp minute = 1min / stamp_tick;

// The namer's first run begins at minute 1. Each lasts a minute, and each leap is of ten.
// Gives by how much the boot's bound exceeds the mesh time since the stamp.
std::optional<Stamp> excess_of_a_boots_bound(Stamp stamp, int leaps) {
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
    const std::optional<Stamp> present = boot.present_for(now, time, stamp);
    return present ? std::optional{*present - time} : std::nullopt;
}

TEST(EarlierRun, ABootBoundsWhatItsNamerHadInOrderBeforeALeapAndCountsTheRestFromThere) {
    EXPECT_EQ(excess_of_a_boots_bound(minute, 1), std::nullopt);
    EXPECT_EQ(excess_of_a_boots_bound(minute + 1, 1), 0);
    EXPECT_EQ(excess_of_a_boots_bound(2 * minute, 1), 0);
    EXPECT_EQ(excess_of_a_boots_bound(7 * minute, 1), 5 * minute);
}

TEST(EarlierRun, AndWhatItHadBeforeAnyNumberOfLeaps) {
    EXPECT_EQ(excess_of_a_boots_bound(13 * minute, 2), 0);
    for (const int leaps : {2, 5, 40}) {
        EXPECT_EQ(excess_of_a_boots_bound(2 * minute, leaps), 0);
    }
    EXPECT_EQ(excess_of_a_boots_bound(13 * minute, 40), 11 * minute);
}

}  // namespace
}  // namespace emberline
