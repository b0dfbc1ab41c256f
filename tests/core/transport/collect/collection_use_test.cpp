#include "core/transport/collect/collection_use.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

class CollectionUseStory : public ::testing::Test {
public:
    void carry(double per_second, Duration span, bool hears_outcomes, std::uint64_t backlog = 10) {
        const auto gap = std::chrono::duration_cast<Duration>(1s / per_second);
        for (const Instant end = now + span; now < end;) {
            now += gap;
            rate.count(now, 1);
            if (hears_outcomes) {
                use.hear_outcome(slot(), slots_in(wait));
            }
            use.judge(now, slot(), true, backlog);
        }
    }

    [[nodiscard]] Slot slot() const { return slots_in(now.time_since_epoch()); }

    Duration wait = 1s;
    Instant now;
    RateEstimator rate{now};
    CollectionUse use{rate};
};

TEST_F(CollectionUseStory, AtAMiddlingLoadANodeDoesAsTheHubsOutcomesShow) {
    carry(1, 20s, false);
    EXPECT_TRUE(use.is_trusted());
    carry(4.4, 60s, true);
    EXPECT_TRUE(use.is_trusted());
    carry(4.4, 4s, false);
    EXPECT_FALSE(use.is_trusted());
    carry(4.4, 1s, true);
    EXPECT_TRUE(use.is_trusted());
}

TEST_F(CollectionUseStory, ALongWaitEndsThemAtALowerLoad) {
    carry(3.6, 60s, true);
    EXPECT_TRUE(use.is_trusted());
    wait = 3s;
    carry(3.6, 30s, true);
    EXPECT_FALSE(use.is_running(slot()));
}

TEST_F(CollectionUseStory, ABusyLoadEndsThemAndTheyStartAgainBeforeTheyAreTrusted) {
    carry(10, 30s, true);
    EXPECT_FALSE(use.is_trusted());
    EXPECT_TRUE(use.is_crowded_out(slot()));
    carry(2.8, 30s, false);
    EXPECT_TRUE(use.is_running(slot()));
    EXPECT_FALSE(use.is_trusted());
}

TEST_F(CollectionUseStory, AFewCommandsInARowAfterALullAreNoLoad) {
    now += 1min;
    use.judge(now, slot(), true, 0);
    carry(10, 400ms, false, 4);
    EXPECT_TRUE(use.is_trusted());
}

TEST_F(CollectionUseStory, NoLoadIsLightEnoughWhereTheFieldDoesNotSuitThem) {
    use.judge(now, slot(), false, 0);
    EXPECT_FALSE(use.is_trusted());
    EXPECT_FALSE(use.is_running(slot()));
}

}  // namespace
}  // namespace emberline
