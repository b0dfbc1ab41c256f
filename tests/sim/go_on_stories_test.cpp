// A mesh has lost its quorum, and the authority orders it to go on.
#include <fmt/core.h>

#include "scenario/provisioning.h"
#include "sim/simulated_register.h"
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using testing::SizeIs;

// Commands flow until the voters are struck, at 10 s.
class GoOnStory : public testing::Test {
protected:
    static Scenario busy_field() {
        Scenario scenario = field(yard_of(24), 2);
        add_load(scenario, nodes(1, 2), 5, 0s, 10s);
        return scenario;
    }

    void SetUp() override {
        mesh.run_for(10s - mesh.now());
        voters = mesh.status(node(1)).voters;
        view = mesh.status(node(1)).view;
    }

    std::vector<NodeId> destroy(std::size_t count) {
        std::vector<NodeId> gone(voters.begin(), voters.begin() + static_cast<std::ptrdiff_t>(count));
        std::ranges::for_each(gone, [&](NodeId voter) { mesh.crash(voter); });
        return gone;
    }

    void cut_power() {
        const std::vector<NodeId> running = mesh.running();
        std::ranges::for_each(running, [&](NodeId one) { mesh.crash(one); });
        std::ranges::for_each(running, [&](NodeId one) { mesh.boot(one); });
    }

    bool stands_still() {
        const Mesh::Label probe = mesh.submit(node(1), fmt::format("probe at {}", mesh.now().count()));
        mesh.run_for(90s);
        return !mesh.submitted().at(probe).accepted_at && mesh.status(node(1)).view == view;
    }

    // As `emberline go-on` does, it signs again if the survivors first had to finish a plan that seats the
    // gone.
    void go_on(NodeId at, const std::vector<NodeId>& gone) {
        for (int orders = 0; orders < 2; ++orders) {
            const NodeStatus before = mesh.status(at);
            if (std::ranges::find_first_of(before.voters, gone) != before.voters.end()) {
                office.order_to_go_on(at, gone);
                ASSERT_TRUE(mesh.run_until([&] { return mesh.status(at).view > before.view; }, 60s));
            }
        }
    }

    void expect_whole_again() {
        EXPECT_TRUE(makes_progress(mesh, 90s));
        mesh.run_for(30s);
        EXPECT_THAT(mesh.status(node(1)).voters, SizeIs(voters_max));
        EXPECT_THAT(mesh.status(node(1)).voters, testing::IsSubsetOf(mesh.running()));
    }

    const Scenario scenario = busy_field();
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    std::vector<NodeId> voters;
    ViewNumber view = 0;
};

TEST_F(GoOnStory, AfterAPowerCutThatThreeVotersDoNotSurvive) {
    const std::vector<NodeId> gone = destroy(3);
    cut_power();
    ASSERT_TRUE(stands_still());
    go_on(node(1), gone);
    expect_whole_again();
}

TEST_F(GoOnStory, WithTwoVotersLeft) {
    const std::vector<NodeId> gone = destroy(7);
    ASSERT_TRUE(stands_still());
    go_on(node(2), gone);
    expect_whole_again();
}

TEST_F(GoOnStory, WithAStandInThatRestartsOnTheWay) {
    const std::vector<NodeId> gone = destroy(voters_max);
    ASSERT_TRUE(stands_still());
    const NodeId stand_in = mesh.running().back();
    office.order_to_go_on(stand_in, gone);
    mesh.run_for(2s);
    mesh.crash(stand_in);
    mesh.boot(stand_in);
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(stand_in).view > view; }, 60s));
    go_on(stand_in, gone);
    expect_whole_again();
}

TEST_F(GoOnStory, OnlyOnceEveryOtherVoterAnswersAndASecondOrderMayNameMore) {
    const std::vector<NodeId> gone = destroy(6);
    office.order_to_go_on(node(1), {gone.begin(), gone.end() - 1});
    ASSERT_TRUE(stands_still());
    go_on(node(1), gone);
    expect_whole_again();
}

TEST_F(GoOnStory, VotersThatWereOnlyHiddenComeBackToOneLog) {
    const std::vector<NodeId> hidden(voters.begin(), voters.begin() + 4);
    mesh.cut(FaultKind::partition, hidden);
    cut_power();
    ASSERT_TRUE(stands_still());
    go_on(node(1), hidden);
    mesh.heal();
    expect_whole_again();
}

// The rest of the field was cut off while the consoles and the gone made a command final.
TEST_F(GoOnStory, ACommandThatOnlyTheGoneHeldKeepsItsPlace) {
    mesh.run_for(20s);
    voters = mesh.status(node(1)).voters;
    std::vector<NodeId> apart(voters.begin(), voters.begin() + 7);
    apart.insert(apart.end(), {node(1), node(2)});
    mesh.cut(FaultKind::partition, apart);
    const Mesh::Label last = mesh.submit(node(2), "close");
    ASSERT_TRUE(mesh.run_until([&] { return mesh.submitted().at(last).accepted_at.has_value(); }, 10s));
    const std::vector<NodeId> gone = destroy(7);
    office.order_to_go_on(voters.back(), gone);
    mesh.run_for(7s);
    mesh.heal();
    expect_whole_again();
}

TEST_F(GoOnStory, TheStatusGivesTheSerialThatACorrectedOrderMustPass) {
    const std::vector<NodeId> gone = destroy(6);
    office.order_to_go_on(node(1), {gone.begin(), gone.end() - 1});
    office.order_to_go_on(node(1), {gone.begin(), gone.end() - 2});
    mesh.run_for(10s);
    EXPECT_EQ(mesh.status(node(2)).go_on_serial, 2U);
}

// To the survivors, that console might as well have sent nothing.
TEST_F(GoOnStory, OpenBugACommandThatOnlyTheGoneAndAnAbsentConsoleKnewLosesItsPlace) {
    std::vector<NodeId> apart(voters.begin(), voters.begin() + 5);
    apart.push_back(node(2));
    mesh.run_for(5s);
    mesh.cut(FaultKind::partition, apart);
    const Mesh::Label last = mesh.submit(node(2), "close");
    ASSERT_TRUE(mesh.run_until([&] { return mesh.submitted().at(last).accepted_at.has_value(); }, 60s));
    mesh.run_for(2s);
    const std::vector<NodeId> gone = destroy(5);
    mesh.crash(node(2));
    mesh.heal();
    mesh.submit(node(1), "open");
    expect_open_bug([&] {
        EXPECT_NO_THROW({
            office.order_to_go_on(node(1), gone);
            mesh.run_for(90s);
        });
    });
}

// From this side, the hidden are no different from the destroyed of WithTwoVotersLeft.
TEST_F(GoOnStory, OpenBugWithoutAMajorityThatRunsElsewhereSplitsTheLog) {
    std::vector<NodeId> hidden(voters.begin(), voters.begin() + 5);
    std::vector<NodeId> apart = hidden;
    apart.push_back(node(2));
    mesh.run_for(5s);
    mesh.cut(FaultKind::partition, apart);
    mesh.submit(node(2), "close");
    mesh.submit(node(1), "open");
    mesh.run_for(20s);
    expect_open_bug([&] {
        EXPECT_NO_THROW({
            office.order_to_go_on(node(1), hidden);
            mesh.run_for(90s);
        });
    });
}

TEST_F(GoOnStory, OpenBugRelaysThatWentOnNeedlesslyRejoinOrSayThatTheyCannot) {
    std::vector<NodeId> apart = nodes(3, 24);
    std::erase_if(apart, [&](NodeId one) { return std::ranges::count(voters, one) > 0; });
    apart.resize(2);
    mesh.run_for(5s);
    mesh.cut(FaultKind::partition, apart);
    for (int change = 0; change < 3; ++change) {
        mesh.crash(node(2));
        mesh.run_for(30s);
        mesh.boot(node(2));
        mesh.run_for(30s);
    }
    go_on(apart.front(), voters);
    mesh.submit(node(1), "close");
    mesh.run_for(20s);
    mesh.heal();
    mesh.run_for(2min);
    const NodeStatus relay = mesh.status(apart.front());
    expect_open_bug([&] { EXPECT_TRUE(relay.delivered == mesh.status(node(1)).delivered || relay.pause); });
}

TEST_F(GoOnStory, NotByAnotherKeysOrderOrOneForAnotherView) {
    const std::vector<NodeId> gone = destroy(7);
    const std::uint32_t name = mesh.status(node(1)).view_name;
    const SigningKey key = authority_of(scenario).signing_key();
    const auto post = [&](const SigningKey& signer, ViewNumber number, std::uint32_t view_name) {
        const Bytes order = sign_order(signer, GoOnOrder{number, view_name, 1, gone, node(1)});
        mesh.host(node(1)).hear_notice({{Topic::go_on, no_node, view}, 1, order});
    };
    post(SigningKey{1}, view, name);
    post(key, view - 1, name);
    post(key, view, name + 1);
    EXPECT_TRUE(stands_still());
    go_on(node(1), gone);
    expect_whole_again();
}

TEST(GoOnLateStarter, NoViewRestsOnAVoterThatWillNeverConfirm) {
    Scenario scenario = field(yard_of(3), 1);
    add_load(scenario, {node(1)}, 5, 0s, 10s);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    mesh.run_for(15s - mesh.now());
    mesh.crash(node(3));
    mesh.act(ActionKind::wipe_disk, node(3));
    mesh.boot(node(3));
    mesh.call(node(3), [](Node& relay, Instant now) { relay.start_at_present(now); });
    mesh.run_for(30s);
    ASSERT_GT(mesh.status(node(3)).first_index, 1U);
    mesh.crash(node(2));
    mesh.crash(node(1));
    mesh.boot(node(1));
    mesh.run_for(70s);

    const ViewNumber view = mesh.status(node(1)).view;
    office.order_to_go_on(node(1), {node(2)});
    mesh.run_for(90s);
    ASSERT_EQ(mesh.status(node(1)).view, view);
    EXPECT_THAT(mesh.status(node(1)).voters_missing, testing::UnorderedElementsAre(node(2), node(3)));
    office.order_to_go_on(node(1), {node(2), node(3)});
    const Mesh::Label command = mesh.submit(node(1), "close");
    EXPECT_TRUE(mesh.run_until([&] { return mesh.submitted().at(command).accepted_at.has_value(); }, 90s));
}

TEST(GoOnFounding, WithFiveOfManyFounders) {
    const Scenario scenario = field(yard_of(16), 1);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    std::vector<NodeId> gone;
    for (const Founder& founder : std::span{mesh.host(node(1)).config().founders}.subspan(5)) {
        gone.push_back(founder.node);
    }
    mesh.on_action = [&](const Action& action) {
        return std::ranges::count(gone, mesh.nodes()[action.station]) == 0;
    };
    warm_up(mesh);
    ASSERT_EQ(mesh.status(node(1)).view, 0);
    office.order_to_go_on(node(1), gone);
    EXPECT_TRUE(makes_progress(mesh, 60s));
}

}  // namespace
}  // namespace emberline
