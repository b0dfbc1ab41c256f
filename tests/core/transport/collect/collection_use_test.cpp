#include "core/transport/collect/collection_use.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

class CollectionUseStory : public ::testing::Test {
public:
    void carry(double per_second, Duration span, std::uint64_t backlog = 10) {
        const auto gap = std::chrono::duration_cast<Duration>(1s / per_second);
        for (const Instant end = now + span; now < end;) {
            now += gap;
            rate.count(now, 1);
            use.judge(now, slot(), true, backlog);
        }
    }

    [[nodiscard]] Slot slot() const { return slots_in(now.time_since_epoch()); }

    Instant now;
    RateEstimator rate{now};
    CollectionUse use{rate};
};

TEST_F(CollectionUseStory, WatermarksRideWithinASecondOfABurstAndCollectionsGoOnMeanwhile) {
    carry(1, 20s);
    EXPECT_TRUE(use.is_trusted());
    carry(10, 1s);
    EXPECT_FALSE(use.is_trusted());
    EXPECT_TRUE(use.is_running(slot()));
    carry(10, 2s);
    EXPECT_FALSE(use.is_running(slot()));
}

TEST_F(CollectionUseStory, AMiddlingLoadChangesNothing) {
    carry(1, 20s);
    carry(4.2, 60s);
    EXPECT_TRUE(use.is_trusted());
    carry(10, 5s);
    carry(4.2, 60s);
    EXPECT_FALSE(use.is_trusted());
}

TEST_F(CollectionUseStory, ABusyLoadEndsThemAndTheyStartAgainBeforeTheyAreTrusted) {
    carry(10, 30s);
    EXPECT_FALSE(use.is_trusted());
    EXPECT_FALSE(use.is_running(slot()));
    carry(4.2, 60s);
    EXPECT_TRUE(use.is_running(slot()));
    EXPECT_FALSE(use.is_trusted());
    carry(3, 20s);
    EXPECT_TRUE(use.is_trusted());
}

TEST_F(CollectionUseStory, TheRidingEndsWithinSecondsOfABusySpell) {
    carry(12, 30s);
    carry(2, 8s);
    EXPECT_TRUE(use.is_trusted());
}

TEST_F(CollectionUseStory, AFewCommandsInARowAfterALullAreNoLoad) {
    now += 1min;
    use.judge(now, slot(), true, 0);
    carry(10, 400ms, 4);
    EXPECT_TRUE(use.is_trusted());
}

TEST_F(CollectionUseStory, NoLoadIsLightEnoughWhereTheFieldDoesNotSuitThem) {
    use.judge(now, slot(), false, 0);
    EXPECT_FALSE(use.is_trusted());
    EXPECT_FALSE(use.is_running(slot()));
}

}  // namespace
}  // namespace emberline
