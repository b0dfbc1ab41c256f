#include "core/time/commit_trail.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

Instant at(Stamp ticks) {
    return Instant{} + ticks * stamp_tick;
}

TEST(CommitTrail, ACommandStartsAfterWhatWasInOrderBeforeItWasGiven) {
    CommitTrail trail;
    trail.note(at(0), 1000, 1100, 0);
    trail.note(at(500), 1400, 1600, 0);
    EXPECT_EQ(trail.start_at(at(499)), 1020);
    EXPECT_EQ(trail.start_at(at(500)), 1420);
}

TEST(CommitTrail, StampsThatRunAheadOfTheClockDoNotRaiseAStart) {
    CommitTrail trail;
    trail.note(at(0), 1000, 800, 0);
    EXPECT_EQ(trail.start_at(at(1)), 800);
}

TEST(CommitTrail, BeforeTheBootItCountsBackAsFarAsTheBreak) {
    CommitTrail trail;
    trail.note(at(1000), 1000, 1000, 700);
    trail.note(at(1200), 1200, 1200, 0);
    EXPECT_EQ(trail.start_at(at(800)), 800);
    EXPECT_EQ(trail.start_at(at(600)), std::nullopt);
}

TEST(CommitTrail, TheBootsFirstClockCountsOnlyUntilTheOrderHasABreak) {
    CommitTrail trail;
    trail.note(at(0), 1000, 1100, 700);
    trail.note(at(900), 5000, 5100, 700);
    EXPECT_EQ(trail.first_clock_at(at(500), 700), 1100 + surely_passed(500));
    EXPECT_EQ(trail.first_clock_at(at(500), 1050), std::nullopt);
}

TEST(CommitTrail, OnAnEmptyDiskACommandFromBeforeTheBootStillHasAStart) {
    CommitTrail trail;
    trail.note(at(1000), 0, 0, 0);
    EXPECT_EQ(trail.start_at(at(800)), 0);
}

TEST(CommitTrail, ACommandCountsFromWhenItWasHereThoughItIsInOrderOnlyLater) {
    CommitTrail trail;
    trail.note(at(0), 1000, 1100, 0);
    trail.note(at(500), 1050, 1600, 0);
    trail.note(at(900), 1900, 2000, 0);
    trail.note(at(200), 1200, 2000, 0);
    EXPECT_EQ(trail.start_at(at(199)), 1020);
    EXPECT_EQ(trail.start_at(at(200)), 1220);
    EXPECT_EQ(trail.start_at(at(600)), 1220);
    EXPECT_EQ(trail.start_at(at(900)), 1920);
}

TEST(CommitTrail, ALaterBreakTakesNoStartThatCouldBeCountedBackBeforeIt) {
    CommitTrail trail;
    trail.note(at(0), 1000, 1100, 0);
    trail.note(
        {.steady_since = at(100), .last_break = 500, .commit_point = 1900, .at = at(900), .reading = 2000});
    trail.note(
        {.steady_since = at(100), .last_break = 2050, .commit_point = 2060, .at = at(990), .reading = 2090});
    EXPECT_EQ(trail.start_at(at(100)), 1020) << "its clock may have stood since";
    EXPECT_EQ(trail.start_at(at(500)), 1600);
    EXPECT_EQ(trail.start_at(at(880)), 1900) << "the break may lie just past the commit point";
    trail.lower_to(1400);
    EXPECT_EQ(trail.start_at(at(500)), 1400);
}

TEST(CommitTrail, ALongTrailKeepsItsFirstMark) {
    CommitTrail trail;
    for (Stamp ticks = 0; ticks < 100'000; ticks += 100) {
        trail.note(at(ticks), 5000 + ticks, 5000 + ticks, 0);
    }
    EXPECT_EQ(trail.start_at(at(50'000)), 5000);
    EXPECT_EQ(trail.start_at(at(99'050)), 104'000);
}

TEST(CommitTrail, AStartGoesBackToJustPastTheBaseOfAnotherHistory) {
    CommitTrail trail;
    trail.note(at(0), 1000, 1100, 0);
    trail.lower_to(600);
    EXPECT_EQ(trail.start_at(at(1)), 620);
}

}  // namespace
}  // namespace emberline
