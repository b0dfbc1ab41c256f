#include <gtest/gtest.h>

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

TEST_F(ProvisionalLog, ItIsWholeButDeliversOnlyOnceTheOrderIsSeenToWork) {
    follow(mesh);
    EXPECT_TRUE(node.log->is_whole());
    EXPECT_EQ(node.log->delivered(), 0U);
    node.log->set_has_seen_order(true);
    EXPECT_TRUE(node.log->needs_step());
    node.sync();
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

TEST_F(ProvisionalLog, ItStartsOverWithAShorterHistory) {
    follow(given_up);
    ASSERT_TRUE(node.log->is_provisional());
    node.log->start_over();
    follow(mesh);
    node.log->set_has_seen_order(true);
    node.sync();
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

TEST_F(ProvisionalLog, OneThatHasDeliveredAnEntryKeepsNothingBack) {
    node.grow_to(1);
    EXPECT_FALSE(node.log->is_provisional());
    follow(mesh);
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

}  // namespace
}  // namespace emberline
