#include "core/time/folder_age.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr Stamp time_at(Duration time) {
    return time / stamp_tick;
}

Era era(std::uint32_t clock, Duration first, Duration last, bool is_open, std::optional<Duration> at_boot) {
    return {ClockName{clock}, time_at(first), time_at(last), is_open,
            at_boot ? std::optional{Era::Bounds{time_at(*at_boot), time_at(*at_boot)}} : std::nullopt};
}

bool may_be_older(const FolderAge& age, Duration stamped, std::uint8_t waited_s) {
    return age.may_follow_submission({.stamp = time_at(stamped), .waited_s = waited_s}, {});
}

// It was installed at 100 s, and ran until 130 s.
FolderAge after_a_restart() {
    FolderAge age{time_at(101s)};
    age.follow(std::array{era(1, 0s, 110s, true, 100s)});
    EXPECT_FALSE(age.follow(std::array{era(1, 0s, 130s, true, 100s)}));
    return FolderAge::read(age.record(), time_at(130s), {}).value();
}

TEST(FolderAge, AWaitIsHeldAgainstTheFoldersAgeAtTheStamp) {
    const FolderAge age = after_a_restart();
    EXPECT_TRUE(may_be_older(age, 100s, 0));
    EXPECT_FALSE(may_be_older(age, 102s, 0));
    EXPECT_TRUE(may_be_older(age, 120s, 20));
    EXPECT_FALSE(may_be_older(age, 120s, 19));
}

TEST(FolderAge, AStampsLeadDoesNotMakeACommandYounger) {
    const Entry entry{.stamp = time_at(103s), .waited_s = 16, .lead = 250};  // as just after a change of view
    EXPECT_TRUE(after_a_restart().may_follow_submission(entry, Pace{RadioTiming{.slowdown = 16}}));
}

TEST(FolderAge, ALeftoverThatLostTimeInAPowerCutIsStillOlder) {
    FolderAge age = after_a_restart();
    age.follow(std::array{era(1, 0s, 125s, false, 1h), era(2, 140s, 150s, true, 130s)});
    EXPECT_TRUE(age.may_follow_submission(
        {.stamp = time_at(145s), .waited_s = waited_unknown, .long_wait_s = 50}, {}));
}

TEST(FolderAge, AStartFromBeforeAPowerCutIsNotReadOnTheLaterClock) {
    FolderAge age = after_a_restart();
    age.follow(std::array{era(1, 0s, 125s, false, 1h), era(2, 140s, 150s, true, 115s)});
    Entry entry{.stamp = time_at(145s), .waited_s = waited_unknown, .long_wait_s = 50};
    entry.span = Span{time_at(95s), time_at(140s)};
    EXPECT_TRUE(age.may_follow_submission(entry, {}));
}

// The order stood at 101 s when it came, and still when the unit was installed. Its stamp leads by 0.5 s.
TEST(FolderAge, AStartThatCameWhileTheOrderStoodIsNotReadOnTheLaterClock) {
    const Entry entry{.stamp = time_at(153500ms), .waited_s = waited_unknown, .long_wait_s = 52};
    FolderAge age{time_at(101s)};
    EXPECT_TRUE(age.may_follow_submission(entry, {}));
    age.follow(std::array{era(2, 150s, 160s, true, 140s)});
    EXPECT_TRUE(age.may_follow_submission(entry, {}));
    EXPECT_FALSE(may_be_older(age, 153500ms, 0));
}

TEST(FolderAge, ACommandThatCameOnceTheOrderHadPassedTheInstallationIsNotOlderThanTheFolder) {
    const Entry entry{.stamp = time_at(200s), .waited_s = waited_unknown, .long_wait_s = 90};
    EXPECT_FALSE(after_a_restart().may_follow_submission(entry, {}));
}

TEST(FolderAge, ABroadcastOfUnknownWaitMayBeOlderThanAnyFolder) {
    EXPECT_TRUE(
        after_a_restart().may_follow_submission({.stamp = time_at(200s), .waited_s = waited_unknown}, {}));
}

TEST(FolderAge, ACommandToUnitsWhoseSenderCouldNotDateItMayBeOlderThanAnyFolder) {
    const Entry entry{.stamp = time_at(200s), .targets = {NodeId{7}}, .waited_s = waited_unknown};
    EXPECT_TRUE(after_a_restart().may_follow_submission(entry, {}));
}

TEST(FolderAge, TheTimeThatItRanWithoutAnOrderCountsAndIsSeldomSaved) {
    FolderAge age = after_a_restart();
    int writes = 0;
    for (Duration uptime{}; uptime <= 72h; uptime += 1s) {
        writes += age.note_uptime(uptime) ? 1 : 0;
    }
    EXPECT_LT(writes, 100);
    age = FolderAge::read(age.record(), time_at(130s), {}).value();
    age.follow(std::array{era(2, 140s, 150s, true, 130s)});
    EXPECT_FALSE(may_be_older(age, 145s, 254));
}

TEST(FolderAge, TheTimeThatItWasOffCountsIfTheMeshKeptItsClock) {
    FolderAge age = after_a_restart();
    age.follow(std::array{era(2, 1h, 1h + 9s, true, 1h - 10s), era(1, 0s, 125s, false, 300s)});
    EXPECT_FALSE(may_be_older(age, 1h + 5s, 213));
    EXPECT_TRUE(may_be_older(age, 1h + 5s, 215));
}

TEST(FolderAge, ANewClockGoesOnFromTheAgeThatTheLastHadReached) {
    FolderAge age = after_a_restart();
    age.follow(std::array{era(1, 0s, 105s, false, {}), era(2, 1h, 1h + 9s, true, 1h - 10s)});
    EXPECT_FALSE(may_be_older(age, 1h + 5s, 40));
    EXPECT_TRUE(may_be_older(age, 1h + 5s, 45));
}

TEST(FolderAge, AClockThatItNeverSharedAddsNothing) {
    FolderAge age = after_a_restart();
    age.follow(std::array{era(2, 1h, 2h, false, {})});
    EXPECT_FALSE(may_be_older(age, 1h + 5s, 25));
    EXPECT_TRUE(may_be_older(age, 1h + 5s, 30));
}

TEST(FolderAge, AThousandPowerCutsNeitherGrowItsRecordNorChangeItsAnswers) {
    FolderAge age = after_a_restart();
    for (std::uint32_t cut = 2; cut < 1002; ++cut) {
        age.follow(std::array{era(cut, cut * 1h, cut * 1h + 20s, true, cut * 1h)});
        age = FolderAge::read(age.record(), time_at(cut * 1h + 20s), {}).value();
    }
    EXPECT_LT(age.record().size(), 300U);
    EXPECT_TRUE(may_be_older(age, 120s, 20));
    EXPECT_FALSE(may_be_older(age, 120s, 19));
    EXPECT_FALSE(may_be_older(age, 500h + 5s, 100));
}

TEST(FolderAge, TheDateAndLeapsOfFormat3KeepTheirMeaning) {
    BitWriter out;
    for (const Duration time : {Duration{102s}, Duration{130s}, Duration{1h}, Duration{28s}}) {
        out.number(time_at(time));
    }
    const FolderAge old = FolderAge::read(std::move(out).take(), time_at(2h), {}).value();
    for (const FolderAge& age : {old, FolderAge::read(old.record(), time_at(3h), {}).value()}) {
        EXPECT_EQ(age.installed(), time_at(102s));
        EXPECT_TRUE(may_be_older(age, 120s, 20));
        EXPECT_FALSE(may_be_older(age, 120s, 18));
        EXPECT_TRUE(may_be_older(age, 1h + 10s, 40));
        EXPECT_FALSE(may_be_older(age, 1h + 10s, 36));
    }
}

}  // namespace
}  // namespace emberline
