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
        return afford(0, usual_balance);
    }

    Duration afford(Stamp now, float balance) { return wait.afford(now, balance) * clock_step * stamp_tick; }

    CollectionWait wait{600};
    Tally commit_point;
};

TEST(CollectionWait, AtOneCommandASecondSeveralShareACollectionAndAtHigherRatesTheyWaitLess) {
    const Duration slow = Follower{}.follow(1s, 60);
    EXPECT_GT(slow, 2s);
    EXPECT_LT(Follower{}.follow(250ms, 240), slow / 2);
}

TEST(CollectionWait, ASlightChangeIsNotAnnounced) {
    Follower follower;
    const Duration usual = follower.follow(1s, 60);
    EXPECT_EQ(follower.afford(0, usual_balance + 0.5F), usual);
}

TEST(CollectionWait, ALoneCommandDoesNotWaitForCompanyThatIsNotComing) {
    const Duration least = Follower{}.afford(0, usual_balance);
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
    EXPECT_EQ(follower.afford(0, usual_balance), before);
}

TEST(CollectionWait, SavingsShortenItAndAStandingDebtOrASmallMeshLengthenIt) {
    Follower follower;
    const Duration usual = follower.follow(1s, 60);
    EXPECT_LT(follower.afford(0, 10), usual / 2);
    EXPECT_LT(follower.afford(0, -14), usual * 1.3);
    Duration in_debt{};
    for (Stamp now = 0; now < 2min / stamp_tick; now += 3s / stamp_tick) {
        in_debt = follower.afford(now, -14);
    }
    EXPECT_GT(in_debt, usual * 1.5);
    EXPECT_GT(Follower{.wait = CollectionWait{150}}.follow(1s, 60), usual * 1.5);
}

TEST(CollectionWait, ADeepDebtThatStandsTriplesEvenAShortWait) {
    Follower follower;
    follower.follow(330ms, 180);
    const Duration at_first = follower.afford(0, -30);
    Duration later{};
    for (Stamp now = 0; now < 2min / stamp_tick; now += 2s / stamp_tick) {
        later = follower.afford(now, -30);
    }
    EXPECT_GT(later, 3 * at_first);
}

}  // namespace
}  // namespace emberline
