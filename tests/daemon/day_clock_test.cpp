#include "daemon/logbook/day_clock.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr DayTime noon{12h};

// A hundred stamps make a second.
DayClock::Reading reading(LogIndex delivered, Stamp mesh_time, Stamp unbroken_since, DayTime day_time) {
    return {delivered, mesh_time, unbroken_since, day_time, 0.01};
}

void expect_date(const DayClock& clock, LogIndex index, Stamp stamp, DayTime time, bool estimated) {
    const DayClock::Date date = clock.date_of(index, stamp).value();
    EXPECT_EQ(date.time, time) << index;
    EXPECT_EQ(date.estimated, estimated) << index;
}

TEST(DayClock, OneSpanServesWhileTheClocksAgreeEvenThroughARestart) {
    DayClock clock;
    EXPECT_FALSE(clock.date_of(1, 900));
    clock.note(reading(1, 1000, 0, noon));
    EXPECT_FALSE(clock.note(reading(1, 2000, 0, noon + 10s)));
    const DayClock::Span span = clock.note(reading(9, 361'000, 0, noon + 1h + 200ms)).value();
    EXPECT_EQ(span.reading.delivered, 1);

    DayClock restarted;
    restarted.restore(span);
    expect_date(restarted, 1, 900, noon - 1s, false);
    expect_date(restarted, 5, 181'000, noon + 30min, false);
    expect_date(restarted, 10, 367'000, noon + 61min, true);
}

TEST(DayClock, WhatItMissedBeforeMeshTimeStoodStillIsAnEstimate) {
    DayClock clock;
    clock.note(reading(1, 1000, 0, noon));
    clock.note(reading(3, 5000, 4000, noon + 2h));
    expect_date(clock, 1, 1000, noon, false);
    expect_date(clock, 2, 2000, noon + 2h - 30s, true);
    expect_date(clock, 3, 4900, noon + 2h - 1s, false);
}

TEST(DayClock, SettingTheMachinesClockChangesNoEarlierDate) {
    DayClock clock;
    clock.note(reading(1, 1000, 0, noon));
    clock.note(reading(2, 2000, 0, noon - 1h));
    expect_date(clock, 1, 1000, noon, false);
    expect_date(clock, 2, 2000, noon - 1h, false);
}

TEST(DayClock, WhatAnotherClockStampedWhileItsOwnRanOnIsAnEstimate) {
    DayClock clock;
    clock.note(reading(1, 1000, 0, noon));
    clock.note(reading(2, 61'000, 31'000, noon + 10min));
    clock.note(reading(3, 61'200, 31'000, noon + 10min + 2s));
    expect_date(clock, 1, 1000, noon, false);
    expect_date(clock, 2, 31'000, noon + 5min, true);
    expect_date(clock, 3, 61'200, noon + 10min + 2s, false);
}

}  // namespace
}  // namespace emberline
