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
