#include "core/stock/tempo.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

class TempoStory : public ::testing::Test {
public:
    void carry(int rate, Duration span) {
        for (const Instant end = now + span; now < end;) {
            now += Duration{1s} / rate;
            tempo.count(now, 1);
        }
    }

    Instant now;
    Tempo tempo{now};
};

TEST_F(TempoStory, BothRatesFindASteadyLoad) {
    carry(10, 30s);
    EXPECT_NEAR(tempo.quick_rate(now), 10, 1);
    EXPECT_NEAR(tempo.steady_rate(now), 10, 1);
    EXPECT_TRUE(tempo.is_below(now, 12));
    EXPECT_FALSE(tempo.is_below(now, 8));
}

TEST_F(TempoStory, ABurstEndsALightLoadWithinASecond) {
    carry(1, 60s);
    EXPECT_TRUE(tempo.is_below(now, 6));
    carry(30, 1s);
    EXPECT_FALSE(tempo.is_below(now, 6));
    carry(1, 15s);
    EXPECT_TRUE(tempo.is_below(now, 6));
}

TEST_F(TempoStory, AfterALullABurstShowsInItsFirstFewPieces) {
    carry(1, 60s);
    now += 10min;
    EXPECT_FALSE(tempo.is_running(now));
    carry(30, 300ms);
    EXPECT_GT(tempo.quick_rate(now), 20);
    EXPECT_TRUE(tempo.is_starting(now));
    carry(30, 5s);
    EXPECT_TRUE(tempo.is_running(now));
    EXPECT_FALSE(tempo.is_starting(now));
}

TEST_F(TempoStory, ALoneCommandIsNoLoad) {
    now += 1min;
    tempo.count(now, 1);
    EXPECT_TRUE(tempo.is_below(now, 1));
    EXPECT_FALSE(tempo.is_starting(now));
    EXPECT_FALSE(tempo.is_running(now + 3s));
}

}  // namespace
}  // namespace emberline
