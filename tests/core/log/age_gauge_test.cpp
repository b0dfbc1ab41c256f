#include "core/log/age_gauge.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr Stamp saved = 100'000;  // where mesh time restarts

Stamp time_at(Duration uptime) {
    return saved + uptime / stamp_tick;
}

Freshness read_at(const AgeGauge& gauge, Duration uptime, const Entry& entry) {
    return gauge.freshness(Instant{uptime}, time_at(uptime), entry);
}

TEST(AgeGauge, KnowsNoAgeForWhatMayHaveBeenStampedBeforeAPowerCut) {
    AgeGauge gauge{Instant{}, saved};
    const Entry before_the_cut{.stamp = time_at(2s)};
    gauge.observe(Instant{3s}, time_at(3s));
    gauge.on_ordered(before_the_cut.stamp, 0);
    EXPECT_EQ(read_at(gauge, 3s, before_the_cut).age, std::nullopt);
    EXPECT_TRUE(read_at(gauge, 3s, before_the_cut).catch_up);

    gauge.observe(Instant{21s}, time_at(21s));
    gauge.on_ordered(time_at(20s), before_the_cut.stamp);
    EXPECT_EQ(read_at(gauge, 21s, before_the_cut).age, std::nullopt);
    const Freshness live = read_at(gauge, 21s, {.stamp = time_at(20s)});
    EXPECT_GE(live.age, 1s);
    EXPECT_LE(live.age, 3s);
    EXPECT_FALSE(live.catch_up);
}

TEST(AgeGauge, ALateBootersOldCommitPointIsNoEvidence) {
    AgeGauge gauge{Instant{}, saved};
    gauge.observe(Instant{5min}, time_at(5min));
    gauge.on_ordered(time_at(20s), 0);
    EXPECT_FALSE(gauge.has_evidence());
}

TEST(AgeGauge, ALeapInMeshTimeVoidsTheEvidence) {
    AgeGauge gauge{Instant{}, saved};
    gauge.on_named();
    const Entry entry{.stamp = time_at(1h)};
    EXPECT_EQ(gauge.freshness(Instant{1s}, time_at(1h), entry).age, std::nullopt);
    gauge.observe(Instant{1s}, time_at(1h));
    gauge.on_named();
    EXPECT_EQ(gauge.freshness(Instant{2s}, time_at(1h + 1s), entry).age, std::nullopt);
}

TEST(AgeGauge, AllowsForANewConsolesHeadStart) {
    AgeGauge gauge{Instant{}, saved};
    gauge.on_named();
    gauge.on_view(time_at(4s));
    EXPECT_GE(read_at(gauge, 3s, {.stamp = time_at(4s)}).age, 3s);
}

TEST(AgeGauge, CountsTheWaitAtTheConsoleAndMarksWhatWasHeldUp) {
    AgeGauge gauge{Instant{}, saved};
    gauge.on_named();
    EXPECT_GE(read_at(gauge, 2s, {.stamp = time_at(1s), .waited_s = 25}).age, 26s);
    EXPECT_EQ(read_at(gauge, 2s, {.stamp = time_at(1s), .waited_s = waited_unknown}).age, std::nullopt);
    const Freshness held_up = read_at(gauge, 61s, {.stamp = time_at(1s)});
    EXPECT_GE(held_up.age, 60s);
    EXPECT_TRUE(held_up.catch_up);
}

}  // namespace
}  // namespace emberline
