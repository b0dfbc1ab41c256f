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
        watch.hear_claim(now, {.node = stray}, {other, ForkWatch::Objection{other, its_order_works}});
    }

    static constexpr NodeId stray{9};
    Instant now;
    LogRig own;
    testing::FakeNode order{NodeId{1}};
    ForkWatch watch{order, *own.log};
};

TEST_F(ForkWatchTest, NoClaimHaltsANodeWhoseOrderWorks) {
    pass(1min, true);
    hear_another_log(true);
    EXPECT_TRUE(watch.shuns(stray));
    EXPECT_FALSE(own.log->is_halted());
    EXPECT_TRUE(watch.claim(now).objection.value().order_works);
}

TEST_F(ForkWatchTest, WhileNeitherOrderWorksNobodyGivesWay) {
    pass(1min, false);
    hear_another_log(false);
    EXPECT_TRUE(watch.shuns(stray));
    EXPECT_FALSE(own.log->is_halted());
}

TEST_F(ForkWatchTest, OneLeapToANeighboursCommitPointIsNoWorkingOrder) {
    pass(1min, false);
    pass(1s, true);
    hear_another_log(false);
    EXPECT_FALSE(watch.claim(now).objection.value().order_works);
}

TEST_F(ForkWatchTest, ANodeThatGaveWayInAPauseGoesOnWithItsMesh) {
    hear_another_log(true);
    const Origin sound{.node = NodeId{2}};
    watch.hear_claim(now, sound, {own.log->tip()});
    EXPECT_TRUE(own.log->is_halted());

    pass(1min, true);
    watch.hear_claim(now, sound, {own.log->tip()});
    EXPECT_FALSE(own.log->is_halted());
}

}  // namespace
}  // namespace emberline
