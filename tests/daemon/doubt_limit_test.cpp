#include "daemon/host/doubt_limit.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

Instant second(int count) {
    return Instant{} + std::chrono::seconds{count};
}

TEST(DoubtLimit, AnEntryWithNothingBehindItIsAwaitedForGood) {
    DoubtLimit limit{second(0), 5};
    EXPECT_TRUE(limit.allows(second(0), 5));
    EXPECT_TRUE(limit.allows(second(100), 5));
    limit.on_delivered(second(100), 6);
    EXPECT_TRUE(limit.allows(second(101), 6));
    EXPECT_TRUE(limit.allows(second(200), 6));
}

TEST(DoubtLimit, AnEntryOfAnEarlierBootHoldsUpTheNextForLongerButNotForGood) {
    DoubtLimit limit{second(0), 5};
    EXPECT_TRUE(limit.allows(second(0), 1));
    EXPECT_TRUE(limit.allows(second(60), 1));
    EXPECT_TRUE(limit.allows(second(71), 1));
    EXPECT_FALSE(limit.allows(second(72), 1));
}

TEST(DoubtLimit, AnOldEntryIsAwaitedFromWhenItFirstHoldsAReaderUp) {
    DoubtLimit limit{second(0), 0};
    limit.on_delivered(second(0), 2);
    EXPECT_TRUE(limit.allows(second(100), 1));
    EXPECT_TRUE(limit.allows(second(111), 1));
    EXPECT_FALSE(limit.allows(second(112), 1));
    EXPECT_FALSE(limit.allows(second(200), 1));
}

TEST(DoubtLimit, OneReaderDoesNotUseUpTheWaitOfAFollower) {
    DoubtLimit limit{second(0), 0};
    limit.on_delivered(second(0), 2);
    EXPECT_TRUE(limit.allows(second(0), 1));
    EXPECT_FALSE(limit.allows(second(12), 1));
    std::optional<DoubtLimit::Spell> follower;
    EXPECT_TRUE(limit.allows(second(20), 1, &follower));
    EXPECT_TRUE(limit.allows(second(31), 1, &follower));
    EXPECT_FALSE(limit.allows(second(32), 1, &follower));
    follower.reset();
    EXPECT_FALSE(limit.allows(second(60), 1, &follower));
}

TEST(DoubtLimit, OldEntriesDoNotUseUpTheWaitForANewOne) {
    DoubtLimit limit{second(0), 0};
    limit.on_delivered(second(0), 2);
    EXPECT_TRUE(limit.allows(second(0), 1));
    EXPECT_FALSE(limit.allows(second(12), 1));
    limit.on_delivered(second(20), 4);
    EXPECT_TRUE(limit.allows(second(20), 3));
    EXPECT_TRUE(limit.allows(second(31), 3));
    EXPECT_FALSE(limit.allows(second(32), 3));
}

}  // namespace
}  // namespace emberline
