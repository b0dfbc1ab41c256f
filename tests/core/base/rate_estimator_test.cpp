#include "core/base/rate_estimator.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

class RateEstimatorStory : public ::testing::Test {
public:
    void carry(int rate, Duration span) {
        for (const Instant end = now + span; now < end;) {
            now += Duration{1s} / rate;
            rate_estimator.count(now, 1);
        }
    }

    Instant now;
    RateEstimator rate_estimator{now};
};

TEST_F(RateEstimatorStory, BothRatesFindASteadyLoad) {
    carry(10, 30s);
    EXPECT_NEAR(rate_estimator.quick_rate(now), 10, 1);
    EXPECT_NEAR(rate_estimator.steady_rate(now), 10, 1);
    EXPECT_TRUE(rate_estimator.is_below(now, 12));
    EXPECT_FALSE(rate_estimator.is_below(now, 8));
}

TEST_F(RateEstimatorStory, ABurstEndsALightLoadWithinASecond) {
    carry(1, 60s);
    EXPECT_TRUE(rate_estimator.is_below(now, 6));
    carry(30, 1s);
    EXPECT_FALSE(rate_estimator.is_below(now, 6));
    carry(1, 15s);
    EXPECT_TRUE(rate_estimator.is_below(now, 6));
}

TEST_F(RateEstimatorStory, AfterALullABurstShowsInItsFirstFewFragments) {
    carry(1, 60s);
    now += 10min;
    EXPECT_FALSE(rate_estimator.is_running(now));
    carry(30, 300ms);
    EXPECT_GT(rate_estimator.quick_rate(now), 20);
    carry(30, 5s);
    EXPECT_TRUE(rate_estimator.is_running(now));
}

TEST_F(RateEstimatorStory, ALoneCommandIsNoLoad) {
    now += 1min;
    rate_estimator.count(now, 1);
    EXPECT_TRUE(rate_estimator.is_below(now, 1));
    EXPECT_FALSE(rate_estimator.is_running(now + 3s));
}

}  // namespace
}  // namespace emberline
