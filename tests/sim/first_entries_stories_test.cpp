// A history begins with what the register knows and its first node's log lacks.
#include "sim/simulated_register.h"
#include "sim/stories.h"

namespace emberline {
namespace {

// Console 2 and five voters, with a stolen relay, are cut off from the rest while they revoke it. Then they
// burn.
class LostRevocation : public testing::Test {
protected:
    void SetUp() override {
        warm_up(mesh);
        ASSERT_TRUE(makes_progress(mesh));
        mesh.run_for(5s);
        voters = mesh.status(node(1)).voters;
        std::vector<NodeId> relays = nodes(3, units);
        std::erase_if(relays, [&](NodeId one) { return std::ranges::count(voters, one) > 0; });
        stolen = relays.front();
        first = relays.back();
        kept = mesh.delivered_count(node(1));

        std::vector<NodeId> lost(voters.begin(), voters.begin() + 5);
        lost.push_back(node(2));
        mesh.cut(FaultKind::partition, lost);
        office.sign({.revoked = {stolen}});
        ASSERT_TRUE(office.hand_to(node(2)));
        ASSERT_TRUE(mesh.run_until([&] { return office.has_taken_effect(node(2)); }, 2min));
        office.confirm();
        std::ranges::for_each(lost, [&](NodeId one) { mesh.crash(one); });
        mesh.heal();
        mesh.host(node(1)).agreement().give_up_after(kept);
        office.order_to_go_on(first, voters);
        mesh.run_for(20s);
    }

    static constexpr std::size_t units = 24;
    const Scenario scenario = field(yard_of(units), 2);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    std::vector<NodeId> voters;
    NodeId stolen{};
    NodeId first{};
    LogIndex kept = 0;
};

TEST_F(LostRevocation, ARelayLogsItBeforeADistantConsolesCloseWithNoMoreHelpFromTheRegister) {
    mesh.cut(FaultKind::partition, {node(1)});
    mesh.run_for(5s);
    const Mesh::Label close = mesh.submit(node(1), "close");
    ASSERT_TRUE(office.begin(office.sign_history(first, mesh.running().size() - 1)));
    mesh.run_for(1min);
    mesh.heal();
    ASSERT_TRUE(mesh.run_until([&] { return mesh.submitted().at(close).accepted_at.has_value(); }, 2min));
    mesh.run_for(30s);
    for (const NodeId one : mesh.running()) {
        EXPECT_EQ(office.has_taken_effect(one), one != stolen);
        // The lost order, and the one that makes a key for this history.
        EXPECT_EQ(mesh.delivered_count(one), one != stolen ? kept + 3 : kept);
    }
    EXPECT_EQ(mesh.delivered(first).back(), "close");
}

TEST_F(LostRevocation, TheRecordIsRefusedWithNoChangeUnlessItsOrdersAndItsKeyComeAlong) {
    const History history = office.sign_history(first, mesh.running().size());
    for (std::vector<Bytes> records :
         {std::vector<Bytes>{}, office.history().orders, office.history().pages}) {
        records.insert(records.begin(), history.signed_record);
        mesh.call(first, [&](Node& node, Instant now) { EXPECT_TRUE(node.carry_orders(now, records)); });
        EXPECT_EQ(mesh.status(first).history.own, History{});
        EXPECT_EQ(mesh.status(first).revocation.key, 0U);
    }
    EXPECT_TRUE(office.begin(history));
}

TEST_F(LostRevocation, TheRevokedUnitCannotBeginAHistory) {
    EXPECT_FALSE(office.begin(office.sign_history(stolen, mesh.running().size())));
}

TEST_F(LostRevocation, TheKeyAndTheRecordsOutliveARestartOfTheFirstNodeAlone) {
    mesh.cut(FaultKind::partition, {first});
    ASSERT_TRUE(office.begin(office.sign_history(first, mesh.running().size())));
    mesh.run_for(2s);
    mesh.crash(first);
    mesh.boot(first);
    mesh.heal();
    EXPECT_TRUE(mesh.run_until([&] { return office.has_taken_effect(node(1)); }, 3min));
}

}  // namespace
}  // namespace emberline
