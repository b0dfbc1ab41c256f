#include "core/health/age_gauge.h"

#include <gtest/gtest.h>

#include "core/order/view.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

Stamp time_at(Duration time) {
    return 100'000 + time / stamp_tick;
}

AgeGauge gauge_in_an_old_view() {
    AgeGauge gauge;
    gauge.on_view(time_at(0s), {.number = 1});
    return gauge;
}

TEST(AgeGauge, ALiveEntryIsASecondOlderThanItsStampSays) {
    const Freshness live = gauge_in_an_old_view().freshness(time_at(21s), {.stamp = time_at(20s)});
    EXPECT_GE(live.age, 1900ms);
    EXPECT_LE(live.age, 2100ms);
    EXPECT_FALSE(live.catch_up);
}

TEST(AgeGauge, AllowsForANewConsolesHeadStartHoweverLateItLearnsOfTheView) {
    AgeGauge gauge = gauge_in_an_old_view();
    gauge.on_view(time_at(9s), {.number = 2, .start = time_at(1s)});
    EXPECT_GE(gauge.freshness(time_at(9s), {.stamp = time_at(1s) + ordering::head_start + 1}).age, 8s);
}

TEST(AgeGauge, AllowsForTheHeadStartsOfQuickViewsAddingUp) {
    AgeGauge gauge = gauge_in_an_old_view();
    Stamp stamp = time_at(1s);
    for (ViewNumber view = 2; view < 6; ++view) {
        gauge.on_view(time_at(2s), {.number = view, .start = stamp});
        stamp += ordering::head_start + 1;
    }
    EXPECT_GE(gauge.freshness(time_at(12s), {.stamp = stamp}).age, 10s);
    gauge.on_view(time_at(60s), {.number = 6, .start = time_at(59s)});
    EXPECT_GE(gauge.freshness(time_at(60s), {.stamp = stamp}).age, 58s);
}

TEST(AgeGauge, CountsTheWaitAtTheConsoleAndMarksWhatWasHeldUp) {
    const AgeGauge gauge = gauge_in_an_old_view();
    EXPECT_GE(gauge.freshness(time_at(2s), {.stamp = time_at(1s), .waited_s = 25}).age, 26s);
    EXPECT_EQ(gauge.freshness(time_at(2s), {.stamp = time_at(1s), .waited_s = waited_unknown}).age,
              std::nullopt);
    const Freshness held_up = gauge.freshness(time_at(61s), {.stamp = time_at(1s)});
    EXPECT_GE(held_up.age, 60s);
    EXPECT_TRUE(held_up.catch_up);
}

}  // namespace
}  // namespace emberline
