#include <gtest/gtest.h>

#include "core/service/roster/admin_watch.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

class ProvisionalLog : public testing::Test {
protected:
    ProvisionalLog() {
        given_up.grow_to(20, "given up");
        mesh.grow_to(10);
        node.log->set_has_seen_order(false);
    }

    void follow(const LogRig& other) {
        node.log->jump_to(other.log->tip());
        node.refill(other);
    }

    LogRig given_up;
    LogRig mesh;
    LogRig node;
};

TEST_F(ProvisionalLog, IsWholeButDeliversOnlyOnceTheOrderIsSeenToWork) {
    follow(mesh);
    EXPECT_TRUE(node.log->is_whole());
    EXPECT_EQ(node.log->delivered(), 0U);
    node.log->set_has_seen_order(true);
    EXPECT_TRUE(node.log->needs_step());
    node.sync();
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

TEST_F(ProvisionalLog, StartsOverWithAShorterHistory) {
    follow(given_up);
    ASSERT_TRUE(node.log->is_provisional());
    node.log->start_over();
    follow(mesh);
    node.log->set_has_seen_order(true);
    node.sync();
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

TEST_F(ProvisionalLog, WhatItFetchedBeforeALeapIsDeliveredOnlyIfItLeadsThere) {
    follow(given_up);
    mesh.grow_to(30);
    node.log->jump_to(mesh.log->tip());
    node.log->set_has_seen_order(true);
    node.sync();
    ASSERT_EQ(node.log->delivered(), 0U);
    node.refill(mesh);
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

TEST_F(ProvisionalLog, WhatItFetchedBeforeALeapIsNotFetchedAgainIfItLeadsThere) {
    follow(mesh);
    mesh.grow_to(30);
    node.log->jump_to(mesh.log->tip());
    node.sync();
    node.boot();
    EXPECT_EQ(node.refill(mesh), 20U);
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

TEST_F(ProvisionalLog, ALeapEndsItsHalt) {
    follow(given_up);
    node.log->halt_for(NodeId{9}, mesh.log->tip().index);
    ASSERT_TRUE(node.log->is_halted());
    mesh.grow_to(30);
    follow(mesh);
    node.log->set_has_seen_order(true);
    node.sync();
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

TEST_F(ProvisionalLog, InASuccessorNoGivenUpEntryWaitsBehindTheInheritedGap) {
    LogRig heir{{.id = NodeId{7}, .mesh = MeshId{1}, .inheritance = {10, mesh.log->tip().hash}}};
    heir.log->set_has_seen_order(false);
    LogRig lost_side;
    lost_side.grow_to(10);
    lost_side.grow_to(20, "given up");
    mesh.grow_to(15);
    heir.log->jump_to(lost_side.log->tip());
    heir.fetch(11, lost_side);
    ASSERT_TRUE(heir.log->has_entry(11));

    heir.log->start_over();
    heir.log->jump_to(mesh.log->tip());
    ASSERT_FALSE(heir.log->has_entry(11));
    heir.refill(mesh);
    EXPECT_TRUE(heir.log->is_whole());
}

TEST_F(ProvisionalLog, ALateStartThatIsTakenBackWaitsForTheOrdersAgain) {
    GossipStore notices;
    const AdminChain orders{node.config, {}, node.log->entry_store(), *node.writes, notices};
    AdminWatch watch{{}, *node.log, orders, *node.writes, notices};
    node.log->start_at_present();
    node.log->jump_to(given_up.log->tip());
    BitWriter answer;
    answer.bits(given_up.log->tip().hash, 64);
    answer.bits(orders.digest_through(end_of_log), 64);
    watch.hear({AdminChain::key_of({}), given_up.log->tip().index, std::move(answer).take()});
    watch.look();
    ASSERT_FALSE(watch.may_lack_some());
    node.log->start_over();
    node.log->jump_to(mesh.log->tip());
    EXPECT_TRUE(watch.may_lack_some());
}

TEST_F(ProvisionalLog, ALogThatHasDeliveredAnEntryKeepsNothingBack) {
    node.grow_to(1);
    EXPECT_FALSE(node.log->is_provisional());
    follow(mesh);
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

}  // namespace
}  // namespace emberline
