#include "core/courier/round_wait.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

struct Follower {
    // The frontier takes in one parcel after each gap.
    Duration follow(Duration gap, int parcels) {
        for (; parcels > 0; --parcels) {
            frontier = {frontier.through + gap / stamp_tick, frontier.parcels + 1};
            wait.follow(frontier);
        }
        return wait.get();
    }

    RoundWait wait;
    Tally frontier;
};

TEST(RoundWait, AtOneCommandASecondSeveralShareARoundAndAtHigherRatesTheyWaitLess) {
    const Duration slow = Follower{}.follow(1s, 60);
    EXPECT_GT(slow, 2s);
    EXPECT_LT(Follower{}.follow(250ms, 240), slow / 2);
}

TEST(RoundWait, ALoneCommandDoesNotWaitForCompanyThatIsNotComing) {
    const Duration least = RoundWait{}.get();
    EXPECT_EQ(Follower{}.follow(10s, 20), least);

    Follower after_lull;
    after_lull.follow(1s, 60);
    EXPECT_EQ(after_lull.follow(5min, 1), least);
}

TEST(RoundWait, AConsoleThatJoinedLateComesToWaitAsLongAsTheOthers) {
    Follower old;
    old.follow(200ms, 500);
    Follower late{.frontier = old.frontier};
    EXPECT_LT(abs(old.follow(1s, 120) - late.follow(1s, 120)), 100ms);
}

TEST(RoundWait, AFrontierThatMovesWithoutParcelsChangesNothing) {
    Follower follower;
    const Duration before = follower.follow(1s, 60);
    follower.wait.follow({follower.frontier.through + 5000, follower.frontier.parcels});
    EXPECT_EQ(follower.wait.get(), before);
}

}  // namespace
}  // namespace emberline
