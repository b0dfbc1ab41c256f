#include <gtest/gtest.h>

#include "core/service/admin/admin_issuer.h"

namespace emberline {
namespace {

// The log has the first record of a change, and the register has lost the others.
class HalfAChange : public testing::Test {
protected:
    static constexpr std::uint16_t units = 100;

    void SetUp() override {
        for (std::uint16_t id = 1; id <= units; ++id) {
            roles[NodeId{id}] = Role::relay;
            change.labels.push_back(
                {.id = NodeId{id}, .name = "forest gate " + std::to_string(id), .zones = {"north"}});
        }
        order_amendments(roster, change, authority, roles, history);
        ASSERT_GT(history.orders.size(), 1U);
        history.orders.resize(1);
        deliver();
    }

    void deliver() {
        for (; delivered < history.orders.size(); ++delivered) {
            ASSERT_TRUE(
                roster.apply(delivered + 1, read_order_as<UnitRecord>(history.orders[delivered]).value()));
        }
    }

    void expect_it_dropped() {
        deliver();
        EXPECT_TRUE(roster.members("north").empty());
        EXPECT_EQ(roster.number(), history.orders.size());
    }

    Authority authority{{7}};
    std::map<NodeId, Role> roles;
    AdminHistory history;
    RosterLog roster;
    LabelChange change;
    std::size_t delivered = 0;
};

TEST_F(HalfAChange, DoesNotComeIntoForceWithRevocationsAndCanBeMadeAgain) {
    order_change({.revoked = {NodeId{1}}}, authority, roles, history);
    expect_it_dropped();
    order_change({.new_key = true}, authority, roles, history);
    expect_it_dropped();
    order_amendments(roster, change, authority, roles, history);
    deliver();
    EXPECT_EQ(roster.members("north").size(), units);
}

TEST_F(HalfAChange, DoesNotComeIntoForceWithARetirement) {
    order_retirement(std::array{NodeId{1}}, 0, authority, roles, history,
                     {.units = {{NodeId{1}, "old gate"}}});
    expect_it_dropped();
    EXPECT_TRUE(roster.holder(NodeId{1}).is_retired);
}

TEST_F(HalfAChange, DoesNotComeIntoForceWithTheLongestRecord) {
    UnitChange longest;
    for (std::size_t id = 1; id <= order_voided_max; ++id) {
        longest.revoked.push_back(static_cast<NodeId>(id));
        longest.added[static_cast<NodeId>(1000 + id % order_consoles_max)] = Role::console;
    }
    order_change(longest, authority, roles, history);
    expect_it_dropped();
}

TEST_F(HalfAChange, StillCountsWhereAnEarlierReleasesRecordEndedIt) {
    ASSERT_TRUE(roster.apply(2, UnitRecord{.number = 2, .voided = {NodeId{1}}, .salt = 0}));
    EXPECT_FALSE(roster.members("north").empty());
}

}  // namespace
}  // namespace emberline
