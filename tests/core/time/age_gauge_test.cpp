#include "core/time/age_gauge.h"

#include <gtest/gtest.h>

#include "core/replica/order/view.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr Stamp old_view = 0;

Stamp time_at(Duration time) {
    return 100'000 + time / stamp_tick;
}

TEST(AgeGauge, ALiveEntryIsASecondOlderThanItsStampSays) {
    const Freshness live = gauge_age(time_at(21s), old_view, {.stamp = time_at(20s)});
    EXPECT_GE(live.age, 1900ms);
    EXPECT_LE(live.age, 2100ms);
    EXPECT_FALSE(live.catch_up);
}

TEST(AgeGauge, AllowsForANewConsolesHeadStartHoweverLateItLearnsOfTheView) {
    const Entry first{.stamp = time_at(1s) + ordering::head_start + 1};
    EXPECT_GE(gauge_age(time_at(9s), time_at(1s), first).age, 8s);
    EXPECT_GE(gauge_age(time_at(60s), time_at(59s), first).age, 59s);
}

TEST(AgeGauge, AllowsForTheLongestLeadThatQuickViewsCanGiveACommand) {
    const Entry ahead{.stamp = time_at(2s) + ordering::head_start + ordering::usual_lead_max};
    EXPECT_GE(gauge_age(time_at(12s), ahead.stamp - ordering::head_start - 1, ahead).age, 10s);
    EXPECT_GE(gauge_age(time_at(60s), time_at(59s), ahead).age, 58s);
}

TEST(AgeGauge, CountsTheWaitAtTheConsoleAndMarksWhatWasHeldUp) {
    EXPECT_GE(gauge_age(time_at(2s), old_view, {.stamp = time_at(1s), .waited_s = 25}).age, 26s);
    EXPECT_EQ(gauge_age(time_at(2s), old_view, {.stamp = time_at(1s), .waited_s = waited_unknown}).age,
              std::nullopt);
    const Freshness held_up = gauge_age(time_at(61s), old_view, {.stamp = time_at(1s)});
    EXPECT_GE(held_up.age, 60s);
    EXPECT_TRUE(held_up.catch_up);
}

TEST(AgeGauge, AnUnknownWaitDoesNotEndAnExpiry) {
    const Entry entry{.stamp = time_at(1s), .waited_s = waited_unknown, .expires_after_s = 60};
    EXPECT_EQ(gauge_age(time_at(50s), old_view, entry).expiry, Expiry::live);
    EXPECT_NE(gauge_age(time_at(61s), old_view, entry).expiry, Expiry::live);
}

TEST(AgeGauge, OnASlowedRadioItTakesTheLeadThatTheEntryTells) {
    const Entry first{.stamp = time_at(1s) + ordering::head_start, .lead = ordering::head_start};
    const Freshness freshness = gauge_age(time_at(1500ms), time_at(1s), first, 32);
    EXPECT_GE(freshness.age, 16s);
    EXPECT_LE(freshness.age, 22s);
    const Entry live{.stamp = time_at(20s), .lead = 10};
    EXPECT_LE(gauge_age(time_at(20500ms), time_at(20s), live, 32).age, 25s);
}

}  // namespace
}  // namespace emberline
