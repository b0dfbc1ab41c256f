#include "core/transport/sync/fork_watch.h"

#include <gtest/gtest.h>

#include "core/support/log_rig.h"
#include "core/transport/sync/fake_node.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

class ForkWatchTest : public ::testing::Test {
protected:
    ForkWatchTest() { own.grow_to(5); }

    void pass(Duration time, bool order_works) {
        for (const Instant end = now + time; now < end; now += 1s) {
            const Stamp mesh_time = now.time_since_epoch() / stamp_tick;
            order.known.commit_point.through = order_works ? mesh_time : order.known.commit_point.through;
            watch.follow_order(now, mesh_time);
        }
    }
    void hear_another_log(bool its_order_works) {
        const LogPosition other{5, ~own.log->tip().hash};
        watch.hear_claim(now, {.node = stray},
                         {other, ForkWatch::Objection{other, its_order_works ? 100s : 0s}});
    }
    void stay_beside_another_log(bool order_works, bool its_order_works) {
        for (int hello = 0; hello < 3; ++hello) {
            hear_another_log(its_order_works);
            pass(36s, order_works);
        }
    }
    void hear_hello(ViewNumber view, Lineage lineage, const ForkWatch::Claim& claim, BootId boot = {}) {
        const Origin origin{.node = stray, .boot = boot, .view = view, .badge = Badge::bound_to(lineage)};
        watch.hear_label(now, origin);
        watch.hear_claim(now, origin, claim);
    }
    [[nodiscard]] ViewNumber own_view() const { return order.membership().number; }

    static constexpr Lineage other_view{.view = 256};
    static constexpr NodeId stray{9};
    Instant now;
    LogRig own;
    testing::FakeNode order{NodeId{1}};
    GossipStore gossip;
    ForkWatch watch{order, *own.log, gossip};
};

TEST_F(ForkWatchTest, NoClaimHaltsANodeWhoseOrderWorks) {
    pass(1min, true);
    stay_beside_another_log(true, true);
    EXPECT_TRUE(watch.shuns(stray));
    EXPECT_FALSE(own.log->is_halted());
    EXPECT_GT(watch.claim(now).objection.value().works_for, 0s);
}

TEST_F(ForkWatchTest, ANodeYieldsOnlyOnceItsTipIsConfirmed) {
    const auto stay_beside_later_sitting = [&](LogPosition said) {
        constexpr SittingName other{7};
        for (int hello = 0; hello < 4; ++hello) {
            hear_hello(own_view() + 2, other_view,
                       {{9, 9}, ForkWatch::Objection{said, 100s, own_view(), other}, 0, other});
            pass(36s, false);
        }
    };
    stay_beside_later_sitting({9, 9});
    EXPECT_TRUE(watch.shuns(stray));
    stay_beside_later_sitting(own.log->tip());
    EXPECT_FALSE(watch.shuns(stray));
    EXPECT_FALSE(own.log->is_halted());
}

TEST_F(ForkWatchTest, WhileNeitherOrderWorksNobodyGivesWay) {
    pass(1min, false);
    stay_beside_another_log(false, false);
    EXPECT_TRUE(watch.shuns(stray));
    EXPECT_FALSE(own.log->is_halted());
}

TEST_F(ForkWatchTest, OneLeapToANeighboursCommitPointIsNoWorkingOrder) {
    pass(1min, false);
    pass(1s, true);
    hear_another_log(false);
    EXPECT_EQ(watch.claim(now).objection.value().works_for, 0s);
}

TEST_F(ForkWatchTest, ANodeThatGaveWayInAPauseGoesOnWithItsMesh) {
    stay_beside_another_log(false, true);
    const Origin sound{.node = NodeId{2}};
    watch.hear_claim(now, sound, {own.log->tip()});
    EXPECT_TRUE(own.log->is_halted());

    pass(1min, true);
    watch.hear_claim(now, sound, {own.log->tip()});
    EXPECT_FALSE(own.log->is_halted());
}

TEST_F(ForkWatchTest, AStrayWhoseOrderHasJustStoppedHaltsNoNodeThatHasJustStarted) {
    const LogPosition other{5, ~own.log->tip().hash};
    for (Duration left = 80s; left > -60s; left -= 10s) {
        watch.hear_claim(now, {.node = stray},
                         {other, ForkWatch::Objection{other, std::max(left, Duration{})}});
        pass(10s, false);
        ASSERT_FALSE(own.log->is_halted());
    }
}

TEST_F(ForkWatchTest, AFrameWithNoBadgeCountsOnlyFromABootThatHasShownOurs) {
    const Origin bare{.node = stray, .boot = BootId{1}, .view = own_view()};
    EXPECT_FALSE(watch.shares_view(bare));
    hear_hello(own_view(), order.membership().lineage, {own.log->tip()}, bare.boot);
    EXPECT_TRUE(watch.shares_view(bare));
    EXPECT_FALSE(watch.shares_view({.node = stray, .boot = BootId{2}, .view = own_view()}));
    hear_hello(own_view(), other_view, {own.log->tip()}, bare.boot);
    EXPECT_FALSE(watch.shares_view(bare));
}

TEST_F(ForkWatchTest, SilenceEndsTheAlarmButNotTheShunning) {
    hear_another_log(false);
    pass(6min, true);
    EXPECT_TRUE(watch.shunned().empty());
    EXPECT_TRUE(watch.shuns(stray));
}

TEST_F(ForkWatchTest, AStrayStaysOneInItsNextView) {
    pass(1min, true);
    hear_hello(own_view(), other_view, {own.log->tip()});
    hear_hello(own_view() + 1, other_view, {own.log->tip()});
    EXPECT_TRUE(watch.shuns(stray));
}

TEST_F(ForkWatchTest, AStrayWhoseLogOutgrowsOursStaysOneUntilItAnswers) {
    hear_another_log(false);
    hear_hello(own_view() + 1, other_view, {{9, 1}});
    EXPECT_TRUE(watch.shuns(stray));
    hear_hello(own_view() + 1, other_view, {{9, 1}, ForkWatch::Objection{own.log->tip()}});
    EXPECT_FALSE(watch.shuns(stray));
}

}  // namespace
}  // namespace emberline
