// One side of a cut changes the key and is lost with the register. The rest go on, with a backup of it.
#include "scenario/provisioning.h"
#include "sim/simulated_register.h"
#include "sim/stories.h"

namespace emberline {
namespace {

using testing::Contains;
using testing::HasSubstr;

class GivenUpKey : public testing::Test {
protected:
    // The given-up key has no wrap for the four voters that survive.
    void SetUp() override {
        mesh.run_for(15s - mesh.now());
        ASSERT_TRUE(makes_progress(mesh));
        mesh.run_for(5s);
        const std::vector<NodeId> voters = mesh.status(node(1)).voters;
        lost.assign(voters.begin(), voters.begin() + 5);
        unwrapped.assign(voters.begin() + 5, voters.end());
        const LogIndex kept = mesh.delivered_count(node(1));
        std::vector<NodeId> apart = lost;
        apart.push_back(node(2));
        mesh.cut(FaultKind::partition, apart);
        for (AdminSalt salt = 1; salt <= keys_given_up(); ++salt) {
            original.sign(
                {.revoked = salt == 1 ? unwrapped : std::vector<NodeId>{}, .new_key = true, .salt = salt});
        }
        ASSERT_TRUE(original.hand_to(node(2)));
        ASSERT_TRUE(mesh.run_until([&] { return original.has_taken_effect(lost[0]); }, 5min));
        mesh.run_for(5s);
        std::ranges::for_each(apart, [&](NodeId one) { mesh.crash(one); });
        mesh.heal();
        mesh.host(node(1)).agreement().give_up_after(kept);
        ASSERT_TRUE(backup.go_on(node(1), lost));
        ASSERT_TRUE(makes_progress(mesh, 90s));
        survivors = mesh.running();
    }

    [[nodiscard]] virtual KeyNumber keys_given_up() const { return 1; }

    void change_key(SimulatedRegister& office, UnitChange change) {
        change.salt = 9;
        office.sign(change);
        std::erase_if(survivors, [&](NodeId one) { return std::ranges::count(change.revoked, one) > 0; });
        ASSERT_TRUE(office.hand_to(node(1)));
        for (const NodeId one : survivors) {
            ASSERT_TRUE(mesh.run_until([&] { return office.has_taken_effect(one); }, 3min));
        }
    }

    // It takes the given-up key while it does not hear the mesh.
    void empty_beside_a_lost_unit(NodeId emptied) {
        mesh.cut(FaultKind::partition, {lost[0], emptied});
        mesh.boot(lost[0]);
        mesh.act(ActionKind::wipe_disk, emptied);
        mesh.boot(emptied);
        mesh.run_for(60s);
        ASSERT_EQ(mesh.status(emptied).revocation.key, keys_given_up());
    }

    void expect_to_join(NodeId emptied) {
        mesh.heal();
        mesh.run_for(4min);
        survivors.push_back(emptied);
        expect_survivors_on(mesh.status(node(1)).revocation);
    }

    void expect_survivors_on(const RevocationStatus& wanted) {
        for (const NodeId one : survivors) {
            const NodeStatus status = mesh.status(one);
            ASSERT_EQ(status.revocation.key, wanted.key);
            ASSERT_EQ(status.revocation.key_name, wanted.key_name);
            EXPECT_EQ(status.revocation.last_order, wanted.last_order);
            if (!status.alarms.empty()) {
                EXPECT_THAT(status.alarms, ElementsAre(HasSubstr("Units in range have halted")));
                EXPECT_TRUE(mesh.host(lost[0]).is_up() && mesh.status(lost[0]).halted);
            }
        }
        EXPECT_EQ(demand_progress(mesh, survivors, 90s, {}), std::nullopt);
    }

    const Scenario scenario = field(yard_of(24), 2);
    Mesh mesh{scenario};
    SimulatedRegister original{scenario, mesh};
    SimulatedRegister backup{scenario, mesh};
    std::vector<NodeId> lost;
    std::vector<NodeId> unwrapped;
    std::vector<NodeId> survivors;
};

TEST_F(GivenUpKey, ALostUnitThatReturnsShutsNobodyOutAndRaisesAnAlarm) {
    const RevocationStatus before = mesh.status(node(1)).revocation;
    mesh.boot(lost[0]);
    mesh.run_for(3min);
    expect_survivors_on(before);
    for (int look = 0; look < 10; ++look) {
        ASSERT_THAT(mesh.status(lost[0]).alarms, Contains(HasSubstr("Halted. History")));
        mesh.run_for(1min);
    }
}

TEST_F(GivenUpKey, TheLostSideHaltsWholeIfItReturnsWithItsConsole) {
    mesh.boot(node(2));
    std::ranges::for_each(lost, [&](NodeId one) { mesh.boot(one); });
    mesh.run_for(3min);
    ASSERT_EQ(mesh.status(node(1)).pause, std::nullopt);
    for (int look = 0; look < 6; ++look) {
        for (const NodeId one : mesh.running()) {
            ASSERT_EQ(mesh.status(one).halted, std::ranges::count(survivors, one) == 0);
        }
        mesh.run_for(30s);
    }
    mesh.crash(node(2));
    std::ranges::for_each(lost, [&](NodeId one) { mesh.crash(one); });
    mesh.run_for(5min);
    expect_survivors_on(mesh.status(node(1)).revocation);
}

TEST_F(GivenUpKey, TheRegisterThatMadeItStillShutsTheRevokedOut) {
    mesh.boot(lost[0]);
    mesh.run_for(60s);
    std::erase_if(survivors, [&](NodeId one) { return std::ranges::count(unwrapped, one) > 0; });
    change_key(original, {.new_key = true});
    expect_survivors_on(mesh.status(node(1)).revocation);
    for (const NodeId one : unwrapped) {
        EXPECT_EQ(mesh.status(one).revocation.key, 0U);
    }
}

TEST_F(GivenUpKey, AnEmptiedUnitLeavesItForTheMeshsFirstKey) {
    empty_beside_a_lost_unit(lost[1]);
    expect_to_join(lost[1]);
    EXPECT_EQ(mesh.status(lost[1]).revocation.key, 0U);
}

TEST_F(GivenUpKey, AnEmptiedUnitLeavesItForAnotherOfTheSameNumberEvenAfterARestart) {
    change_key(backup, {.new_key = true});
    empty_beside_a_lost_unit(lost[1]);
    mesh.crash(lost[1]);
    mesh.boot(lost[1]);
    ASSERT_NE(mesh.status(lost[1]).revocation.key_name, mesh.status(node(1)).revocation.key_name);
    expect_to_join(lost[1]);
}

// Their first frames are refused as of the past, which is no sign of another key.
TEST_F(GivenUpKey, UnitsThatStartEmptyWhileNoConsoleIsOnRaiseNoAlarm) {
    mesh.call(node(1), [](Node& console, Instant now) { console.sign_off(now); });
    mesh.run_for(20s);
    for (const NodeId emptied : lost) {
        mesh.act(ActionKind::wipe_disk, emptied);
        mesh.boot(emptied);
        mesh.run_for(40s);
    }
    for (const NodeId one : mesh.running()) {
        ASSERT_THAT(mesh.status(one).alarms, IsEmpty());
    }
}

class TwoGivenUpKeys : public GivenUpKey {
protected:
    [[nodiscard]] KeyNumber keys_given_up() const override { return 2; }
};

TEST_F(TwoGivenUpKeys, WithNoConsoleOnAUnitThatTheSurvivorsRevokedStaysOut) {
    NodeId thief = survivors.back();
    while (std::ranges::count(unwrapped, thief) + std::ranges::count(lost, thief) > 0) {
        thief = node(static_cast<std::size_t>(thief) - 1);
    }
    change_key(backup, {.revoked = {thief}});
    const RevocationStatus before = mesh.status(node(1)).revocation;
    mesh.call(node(1), [](Node& console, Instant now) { console.sign_off(now); });
    mesh.run_for(20s);
    mesh.crash(node(1));
    mesh.boot(lost[0]);
    mesh.run_for(3min);
    mesh.boot(node(1));
    mesh.run_for(60s);
    const LogIndex read = mesh.delivered_count(thief);
    expect_survivors_on(before);
    EXPECT_EQ(mesh.delivered_count(thief), read);
}

}  // namespace
}  // namespace emberline
