#include "core/health/trusted_time.h"

#include <gtest/gtest.h>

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

TEST(TrustedTime, OneCommitPointPastABreakKeepsOnlyASourcesTrust) {
    for (const bool is_source : {true, false}) {
        TrustedTime time;
        time.observe(Instant{1s}, time_at(1s));
        time.vouch(500);
        time.follow_order(time_at(0s), 100, is_source);
        time.observe(Instant{30s}, time_at(30s));
        time.follow_order(time_at(29s), 100, is_source);
        time.hear_saved_break(time_at(20s));
        EXPECT_EQ(time.bounds_time_since(Instant{30s}, time_at(30s), time_at(25s)), is_source);
        EXPECT_TRUE(time.bounds_time_since(Instant{30s}, time_at(30s), time_at(15s)));
        EXPECT_EQ(time.known_break(), time_at(20s));
    }
}

}  // namespace
}  // namespace emberline
