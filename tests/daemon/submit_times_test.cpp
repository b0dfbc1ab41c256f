#include "daemon/host/submit_times.h"

#include <gmock/gmock.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr Instant boot{1000s};
constexpr WallTime wall{77s};

TEST(SubmitTimes, OnlyCommandsSubmittedWhileTheClockStoodAreMovedIntoItsJump) {
    SubmitTimes times{boot, wall};
    times.note_submit(1, wall);
    times.note_submit(2, wall + 10s);
    times.note_submit(3, wall + 55s);
    EXPECT_THAT(times.note_reading(boot + 60s, wall + 60s),
                ElementsAre(FieldsAre(3, boot + 55s), FieldsAre(2, boot + 10s)));
    EXPECT_THAT(times.note_reading(boot + 61s, wall + 61s), IsEmpty());
}

TEST(SubmitTimes, AnOldReadingThatWaitedForTheThawDoesNotHideTheStop) {
    SubmitTimes times{boot, wall};
    EXPECT_THAT(times.note_reading(boot + 9ms, wall + 60s), IsEmpty());
    times.note_submit(1, wall + 60s);
    EXPECT_THAT(times.note_reading(boot + 61s, wall + 61s), ElementsAre(FieldsAre(1, boot + 60s)));
}

TEST(SubmitTimes, AJumpOnAFastMediumIsChargedOnlyForTheWaitAtThatSpeed) {
    SubmitTimes times{boot, wall};
    EXPECT_THAT(times.note_reading(boot + 4s, wall + 1s, 4), IsEmpty());
    times.note_submit(1, wall + 10s);
    EXPECT_THAT(times.note_reading(boot + 44s, wall + 11s, 4), ElementsAre(FieldsAre(1, boot + 40s)));
}

TEST(SubmitTimes, TheLeastWaitLeavesOutWhatASlowMediumHasLost) {
    SubmitTimes times{boot, wall};
    std::ignore = times.note_reading(boot + 10s, wall + 10s);
    EXPECT_THAT(times.least_since(wall - 5s), testing::AllOf(testing::Le(15s), testing::Gt(14900ms)));
    for (int second = 1; second <= 10; ++second) {
        std::ignore = times.note_reading(boot + 10s + second * 500ms, wall + 10s + second * 1s);
    }
    EXPECT_THAT(times.least_since(wall + 16s), testing::AllOf(testing::Le(2s), testing::Gt(1900ms)));
    EXPECT_EQ(times.least_since(wall + 30s), 0s);
}

// The medium is 400 ms behind at both readings. Just after the first it had caught up.
TEST(SubmitTimes, TheLeastWaitAllowsForALagThatWasMadeUpUnseen) {
    SubmitTimes times{boot, wall};
    std::ignore = times.note_reading(boot + 9600ms, wall + 10s);
    std::ignore = times.note_reading(boot + 10600ms, wall + 11s);
    std::ignore = times.note_reading(boot + 11600ms, wall + 12s);
    EXPECT_THAT(times.least_since(wall + 10100ms), testing::AllOf(testing::Le(1500ms), testing::Ge(1s)));
}

TEST(SubmitTimes, TheLeastWaitLeavesOutAStallBeforeTheMediumsFirstTurn) {
    SubmitTimes times{boot, wall};
    std::ignore = times.note_reading(boot, wall + 700ms, 5, false);
    std::ignore = times.note_reading(boot + 1500ms, wall + 1s, 5);
    EXPECT_LE(times.least_since(wall + 10ms), 1500ms);
}

TEST(SubmitTimes, NoWaitIsLongerThanAStalledMediumHasCounted) {
    SubmitTimes times{boot, wall};
    std::ignore = times.note_reading(boot + 5s, wall + 1s, 5);
    std::ignore = times.note_reading(boot + 5100ms, wall + 3s, 5);
    EXPECT_EQ(times.most_by_readings(wall + 1100ms), 100ms);
    std::ignore = times.note_reading(boot + 5200ms, wall + 60s, 5, false);
    EXPECT_EQ(times.most_by_readings(wall + 1100ms), std::nullopt);
}

TEST(SubmitTimes, AClockThatGoesOnWhereItStoodMovesNothing) {
    SubmitTimes times{boot, wall};
    times.note_submit(1, wall + 55s);
    EXPECT_THAT(times.note_reading(boot + 9ms, wall + 60s), IsEmpty());
}

TEST(SubmitTimes, ACommandThatSleptWithItsMachineGrowsNoYounger) {
    SubmitTimes times{boot, wall};
    times.note_submit(1, wall);
    EXPECT_THAT(times.note_reading(boot + 1h, wall + 1s), ElementsAre(FieldsAre(1, boot)));
}

}  // namespace
}  // namespace emberline
