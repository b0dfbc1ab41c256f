#include "core/time/trusted_time.h"

#include <gtest/gtest.h>

#include "support/open_bug.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr Stamp time_at(Duration time) {
    return 100'000 + time / stamp_tick;
}

TEST(TrustedTime, KeepsTheFirstTrustedTimeAndTheLongestUnbrokenRun) {
    TrustedTime time;
    time.observe(Instant{1s}, time_at(1s));
    EXPECT_EQ(time.first(), std::nullopt);
    EXPECT_EQ(time.unbroken_since(Instant{1s}, time_at(1s)), std::nullopt);
    time.vouch(500);
    time.observe(Instant{9s}, time_at(9s + 20ms));
    time.vouch(700);
    EXPECT_EQ(time.first(), time_at(1s));
    EXPECT_EQ(time.unbroken_since(Instant{9s}, time_at(9s)), 500);
}

TEST(TrustedTime, ALeapShowsThatTheTimeTrustedSoFarHadStoodStill) {
    TrustedTime time;
    time.observe(Instant{1s}, time_at(1s));
    time.vouch(500);
    EXPECT_EQ(time.unbroken_since(Instant{2s}, time_at(1h)), std::nullopt);
    time.observe(Instant{2s}, time_at(1h));
    EXPECT_EQ(time.first(), time_at(1h));
    EXPECT_EQ(time.unbroken_since(Instant{3s}, time_at(1h + 1s)), time_at(1h));
}

// It has run since the founding, and its commit point has stood since second 10.
TrustedTime time_seen_until(Duration last) {
    TrustedTime time;
    time.observe(Instant{10s}, time_at(10s));
    time.vouch(0);
    time.follow_order(time_at(10s), 100, false);
    time.observe(Instant{last}, time_at(last));
    return time;
}

TEST(TrustedTime, ASmallLeapLeavesAStampThatWasInFlightItsBound) {
    TrustedTime time = time_seen_until(12s);
    time.observe(Instant{13s}, time_at(16s));
    const std::optional<Stamp> present = time.present_for(Instant{13s}, time_at(16s), time_at(12s));
    EXPECT_GE(present, time_at(16s));
    EXPECT_LE(present, time_at(19s));
}

// It cannot tell that its own clock did not stand for that hour.
TEST(TrustedTime, OpenBugALeapAddsNothingToTheTimeSinceAStamp) {
    TrustedTime time = time_seen_until(12s);
    time.observe(Instant{13s}, time_at(1h));
    const Stamp present = time.present_for(Instant{13s}, time_at(1h), time_at(9s)).value();
    expect_open_bug([&] { EXPECT_LE(present, time_at(14s)); });
}

TEST(TrustedTime, WhatADiskBringsToACutOffNodeStaysInDoubtWhenTheOrderRunsAgain) {
    TrustedTime time = time_seen_until(80s);
    time.hear_saved_commit_point(time_at(75s), BootId{7});
    EXPECT_TRUE(time.may_lag());
    for (const Duration at : {90s, 100s}) {
        time.observe(Instant{at}, time_at(at));
        time.follow_order(time_at(at), 100, false);
    }
    ASSERT_FALSE(time.may_lag());
    EXPECT_GE(time.last_break(), time_at(75s));
    EXPECT_GE(time.unbroken_since(Instant{100s}, time_at(100s)), time_at(75s));
    EXPECT_GE(time.present_for(Instant{100s}, time_at(100s), time_at(70s)), time_at(159s));
}

TEST(TrustedTime, TheBootWhoseDiskEndedARunMendsItWithARunThatSpansTheGap) {
    TrustedTime time = time_seen_until(25s);
    time.hear_saved_commit_point(time_at(11s), BootId{7});
    EXPECT_TRUE(time.may_soon_give_age(time_at(25s), time_at(24s)));
    time.hear_trusted_boot(BootId{7}, 0);
    time.vouch(0);
    EXPECT_EQ(time.last_break(), 0);
    EXPECT_EQ(time.last_leap(), std::nullopt);
    EXPECT_EQ(time.present_for(Instant{25s}, time_at(25s), time_at(24s)), time_at(25s));
    EXPECT_FALSE(time.may_soon_give_age(time_at(25s), time_at(24s)));
}

TEST(TrustedTime, ANeighbourThatMayHaveBeenCutOffTooDoesNotMendIt) {
    TrustedTime time = time_seen_until(80s);
    time.hear_saved_commit_point(time_at(75s), BootId{7});
    time.hear_trusted_boot(BootId{8}, 0);
    time.vouch(0);
    EXPECT_GE(time.unbroken_since(Instant{80s}, time_at(80s)), time_at(75s));
    EXPECT_FALSE(time.may_soon_give_age(time_at(91s), time_at(70s)));
}

// Time never stood. The boot dies before it has trust, and the link comes back through another relay.
TEST(TrustedTime, ARunIsMendedThoughTheBootWhoseDiskEndedItDies) {
    TrustedTime time = time_seen_until(25s);
    ASSERT_EQ(time.present_for(Instant{25s}, time_at(25s), time_at(24s)), time_at(25s));
    time.hear_saved_commit_point(time_at(11s), BootId{7});
    for (Duration at = 30s; at <= 10min; at += 5s) {
        time.observe(Instant{at}, time_at(at));
        time.hear_trusted_boot(BootId{8}, 0);
        time.vouch(0);
        time.follow_order(time_at(at), 100, false);
        time.vouch_by_lasting_voters();
    }
    ASSERT_EQ(time.present_for(Instant{10min}, time_at(10min), time_at(9min)), time_at(10min));
    EXPECT_LT(time.last_break(), time_at(24s));  // only later stamps have an age
    EXPECT_EQ(time.last_leap(), std::nullopt);
}

TEST(TrustedTime, LastingVotersMendNothingUntilTheirOrderIsSeenToRunNorAfterALeap) {
    TrustedTime time = time_seen_until(25s);
    time.hear_saved_commit_point(time_at(20s), BootId{7});
    time.follow_order(time_at(20s), 100, false);
    time.vouch_by_lasting_voters();
    EXPECT_GE(time.unbroken_since(Instant{25s}, time_at(25s)), time_at(25s));
    for (const Duration at : {30s, 35s, 40s}) {
        time.observe(Instant{at}, time_at(at + 1min));
        time.follow_order(time_at(at + 1min), 100, false);
        time.vouch_by_lasting_voters();
    }
    EXPECT_GE(time.unbroken_since(Instant{40s}, time_at(100s)), time_at(25s));
}

TEST(TrustedTime, AFreshStampAfterALongPauseIsWorthAShortWait) {
    TrustedTime time;
    time.observe(Instant{10s}, time_at(10s));
    time.vouch(time_at(0s));
    time.follow_order(time_at(10s), 100, false);
    time.observe(Instant{140s}, time_at(140s));
    time.follow_order(time_at(10s), 100, false);
    EXPECT_TRUE(time.may_soon_give_age(time_at(141s), time_at(140s)));
    EXPECT_FALSE(time.may_soon_give_age(time_at(151s), time_at(140s)));
}

TEST(TrustedTime, OneCommitPointPastABreakKeepsOnlyASourcesTrust) {
    for (const bool is_source : {true, false}) {
        TrustedTime time;
        time.observe(Instant{1s}, time_at(1s));
        time.vouch(500);
        time.follow_order(time_at(0s), 100, is_source);
        time.observe(Instant{30s}, time_at(30s));
        time.follow_order(time_at(29s), 100, is_source);
        time.hear_saved_break(time_at(20s));
        EXPECT_EQ(time.present_for(Instant{30s}, time_at(30s), time_at(25s)) == time_at(30s), is_source);
        EXPECT_EQ(time.present_for(Instant{30s}, time_at(30s), time_at(15s)), time_at(30s));
        EXPECT_EQ(time.known_break(), time_at(20s));
    }
}

}  // namespace
}  // namespace emberline
