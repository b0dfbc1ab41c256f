#include "core/transport/collect/collection_wait.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr float usual_balance = 0;

struct Follower {
    // The commit point takes in one message after each gap.
    Duration follow(Duration gap, int messages) {
        for (; messages > 0; --messages) {
            commit_point = {commit_point.through + gap / stamp_tick, commit_point.messages + 1};
            wait.follow(commit_point);
        }
        return afford(usual_balance);
    }

    Duration afford(float balance) const { return wait.afford(balance) * clock_step * stamp_tick; }

    CollectionWait wait{600};
    Tally commit_point;
};

TEST(CollectionWait, AtOneCommandASecondSeveralShareACollectionAndAtHigherRatesTheyWaitLess) {
    const Duration slow = Follower{}.follow(1s, 60);
    EXPECT_GT(slow, 1500ms);
    EXPECT_LT(Follower{}.follow(250ms, 240), slow * 2 / 3);
}

TEST(CollectionWait, ALoneCommandDoesNotWaitForCompanyThatIsNotComing) {
    const Duration least = Follower{}.afford(usual_balance);
    EXPECT_EQ(Follower{}.follow(10s, 20), least);

    Follower after_lull;
    after_lull.follow(1s, 60);
    EXPECT_EQ(after_lull.follow(5min, 1), least);
}

TEST(CollectionWait, AConsoleThatJoinedLateComesToWaitAsLongAsTheOthers) {
    Follower old;
    old.follow(200ms, 500);
    Follower late{.commit_point = old.commit_point};
    EXPECT_LT(abs(old.follow(1s, 120) - late.follow(1s, 120)), 100ms);
}

TEST(CollectionWait, ACommitPointThatMovesWithoutMessagesChangesNothing) {
    Follower follower;
    const Duration before = follower.follow(1s, 60);
    follower.wait.follow({follower.commit_point.through + 5000, follower.commit_point.messages});
    EXPECT_EQ(follower.afford(usual_balance), before);
}

TEST(CollectionWait, SavingsShortenItAndADebtOrASmallMeshLengthenIt) {
    Follower follower;
    const Duration usual = follower.follow(1s, 60);
    EXPECT_LT(follower.afford(10), usual * 2 / 3);
    follower.follow(1s, 240);
    EXPECT_GT(follower.afford(-14), usual * 1.5);
    EXPECT_GT(Follower{.wait = CollectionWait{150}}.follow(1s, 60), usual * 1.5);
}

TEST(CollectionWait, ADeepDebtThatLastsTriplesEvenAShortWait) {
    Follower follower;
    const Duration usual = follower.follow(330ms, 900);
    EXPECT_GT(follower.afford(-40), 3 * usual);
}

TEST(CollectionWait, ADebtThatABusySpellHasLeftHardlyLengthensTheNextMinutesWait) {
    Follower follower;
    follower.follow(1s, 600);
    follower.follow(100ms, 300);
    const Duration usual = follower.follow(1s, 60);
    EXPECT_LT(follower.afford(-60), usual * 1.2);
}

TEST(CollectionWait, ABalanceWithinItsErrorChangesNothing) {
    Follower follower;
    const Duration usual = follower.follow(1s, 300);
    EXPECT_EQ(follower.afford(3), usual);
    EXPECT_EQ(follower.afford(-3), usual);
}

}  // namespace
}  // namespace emberline
