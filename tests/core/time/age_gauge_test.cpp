#include "core/time/age_gauge.h"

#include <gtest/gtest.h>

#include "core/replica/view/view.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr Stamp old_view = 0;

Stamp time_at(Duration time) {
    return 100'000 + time / stamp_tick;
}

ClockReading reads(Duration time) {
    return {time_at(time), time_at(time)};
}

constexpr Pace slowed{{.slowdown = 32}};

TEST(AgeGauge, LiveTakesTheUpperBoundAndExpiredTheLower) {
    const Entry entry{.stamp = time_at(0s), .expires_after_s = 60};
    EXPECT_EQ(gauge_age(reads(58s), old_view, entry).expiry, Expiry::live);
    EXPECT_EQ(gauge_age(reads(60s), old_view, entry).expiry, Expiry::unknown);
    EXPECT_EQ(gauge_age(reads(62s), old_view, entry).expiry, Expiry::expired);
    EXPECT_EQ(gauge_age({.least = time_at(5s)}, old_view, entry).expiry, Expiry::unknown);
    EXPECT_EQ(gauge_age({.least = time_at(62s)}, old_view, entry).expiry, Expiry::expired);
    EXPECT_EQ(gauge_age({}, old_view, {.stamp = time_at(0s)}).expiry, Expiry::live);
}

TEST(AgeGauge, ALiveEntryIsASecondOlderThanItsStampSays) {
    const Freshness live = gauge_age(reads(21s), old_view, {.stamp = time_at(20s)});
    EXPECT_GE(live.age_max, 1900ms);
    EXPECT_LE(live.age_max, 2100ms);
    EXPECT_FALSE(live.catch_up);
}

TEST(AgeGauge, AllowsForANewConsolesHeadStartHoweverLateItLearnsOfTheView) {
    const Entry first{.stamp = time_at(1s) + ordering::head_start + 1};
    EXPECT_GE(gauge_age(reads(9s), time_at(1s), first).age_max, 8s);
    EXPECT_GE(gauge_age(reads(60s), time_at(59s), first).age_max, 59s);
}

TEST(AgeGauge, AllowsForTheLongestLeadThatQuickViewsCanGiveACommand) {
    const Entry ahead{.stamp = time_at(2s) + ordering::head_start + ordering::usual_lead_max};
    EXPECT_GE(gauge_age(reads(12s), ahead.stamp - ordering::head_start - 1, ahead).age_max, 10s);
    EXPECT_GE(gauge_age(reads(60s), time_at(59s), ahead).age_max, 58s);
}

TEST(AgeGauge, CountsTheWaitAtTheConsoleAndMarksWhatWasHeldUp) {
    EXPECT_GE(gauge_age(reads(2s), old_view, {.stamp = time_at(1s), .waited_s = 25}).age_max, 26s);
    EXPECT_EQ(gauge_age(reads(2s), old_view, {.stamp = time_at(1s), .waited_s = waited_unknown}).age_max,
              std::nullopt);
    const Freshness held_up = gauge_age(reads(61s), old_view, {.stamp = time_at(1s)});
    EXPECT_GE(held_up.age_max, 60s);
    EXPECT_TRUE(held_up.catch_up);
}

// As for a request that came at some time in its console's freeze of 20 s.
TEST(AgeGauge, TheLowerBoundCountsOnlyTheWaitThatTheSpanProves) {
    const auto age_min = [](std::optional<Span> span) {
        return gauge_age(reads(31s), old_view,
                         {.stamp = time_at(30s), .waited_s = 25, .span = std::move(span)})
            .age_min;
    };
    EXPECT_LE(age_min(std::nullopt), 1s);
    const Duration since_thaw = age_min(Span{time_at(5s), time_at(25s)});
    EXPECT_GE(since_thaw, 5500ms);
    EXPECT_LE(since_thaw, 6s);
    const std::vector<ClockSpan> on_clocks{{ClockName{1}, {}, time_at(25s)}, {ClockName{2}, {}, 0}};
    EXPECT_EQ(age_min(Span{time_at(29s), time_at(29s), on_clocks}), since_thaw);
}

TEST(AgeGauge, AnUnknownWaitDoesNotEndAnExpiry) {
    const Entry entry{
        .stamp = time_at(1s), .waited_s = waited_unknown, .long_wait_s = 300, .expires_after_s = 60};
    EXPECT_EQ(gauge_age(reads(50s), old_view, entry).expiry, Expiry::live);
    EXPECT_NE(gauge_age(reads(61s), old_view, entry).expiry, Expiry::live);
}

TEST(AgeGauge, ACommandThatNobodyCouldDateIsNotLive) {
    const Entry entry{.stamp = time_at(1s), .waited_s = waited_unknown, .expires_after_s = 10};
    EXPECT_EQ(gauge_age(reads(2s), old_view, entry).expiry, Expiry::unknown);
    EXPECT_EQ(gauge_age(reads(20s), old_view, entry).expiry, Expiry::expired);
}

TEST(AgeGauge, OnASlowedRadioItTakesTheLeadThatTheEntryTells) {
    const Entry first{.stamp = time_at(1s) + ordering::head_start, .lead = ordering::head_start};
    const Freshness freshness = gauge_age(reads(1500ms), time_at(1s), first, slowed);
    EXPECT_GE(freshness.age_max, 16s);
    EXPECT_LE(freshness.age_max, 22s);
    const Entry live{.stamp = time_at(20s), .lead = 10};
    EXPECT_LE(gauge_age(reads(20500ms), time_at(20s), live, slowed).age_max, 25s);
}

}  // namespace
}  // namespace emberline
