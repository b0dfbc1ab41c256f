// Interleavings of a forced end that are too narrow for storms to find often, played step by step.
#include <gtest/gtest.h>

#include "core/replica/order/mesh.h"
#include "core/replica/view/view_change_state.h"
#include "support/open_bug.h"

namespace emberline::order_test {
namespace {

bool has_notice(Mesh& mesh, std::size_t node, Topic topic) {
    return std::ranges::any_of(mesh[node].host->gossip_store().notices(),
                               [&](const auto& notice) { return notice.first.topic == topic; });
}

// Node 0 is the console, and nodes 1 to 3 are the voters. Nothing travels unless the story says so.
class OrderBallots : public testing::Test {
protected:
    void SetUp() override {
        ASSERT_TRUE(mesh.run_until_admitted());
        mesh.run_for(1s);
        for (std::size_t node = 0; node < mesh.size(); ++node) {
            mesh[node].deaf = true;
        }
    }

    void restart(std::size_t node) {
        mesh.crash(node);
        mesh.boot(node);
        mesh.work(node);
    }

    void freeze_voters_for_a_restarted_console() {
        restart(0);
        for (std::size_t voter = 1; voter <= 3; ++voter) {
            mesh.tell(0, voter);
        }
        mesh.run_for(5s);
    }

    Mesh mesh{{.nodes = 4, .consoles = 1, .founders = 3}, Seed{1}};
};

TEST_F(OrderBallots, ALeaderThatForgotItsProposalMakesNoSecondOneInThatBallot) {
    freeze_voters_for_a_restarted_console();
    mesh[1].host->hear(mesh.now(), mesh[2].host->packet(), {});
    ASSERT_TRUE(has_notice(mesh, 1, Topic::proposal));

    restart(1);
    mesh.tell(2, 1);
    mesh.tell(3, 1);
    mesh.run_for(3s);
    EXPECT_TRUE(has_notice(mesh, 1, Topic::promise));
    EXPECT_FALSE(has_notice(mesh, 1, Topic::proposal));
}

TEST_F(OrderBallots, AVoterThatPromisedAHigherBallotRefusesALateProposal) {
    freeze_voters_for_a_restarted_console();
    mesh[1].host->hear(mesh.now(), mesh[2].host->packet(), {});
    const Packet late = mesh[1].host->packet();
    mesh.tell(2, 3);
    mesh.run_for(5s);

    mesh[3].host->hear(mesh.now(), late, {});
    mesh.work(3);
    EXPECT_TRUE(has_notice(mesh, 3, Topic::proposal));
    EXPECT_FALSE(has_notice(mesh, 3, Topic::acceptance));
}

TEST_F(OrderBallots, AForcedEndKeepsAPlanThatMayBeStableElsewhere) {
    mesh.order(0).sign_off();
    mesh.work(0);
    mesh.tell(0, 2);
    mesh.tell(0, 3);
    mesh.tell(2, 0);
    mesh.tell(3, 0);
    ASSERT_EQ(mesh.status(0).admission, SourceState::signed_off);

    mesh[0].side = 1;
    for (std::size_t voter = 1; voter <= 3; ++voter) {
        restart(voter);
        mesh[voter].deaf = false;
    }
    mesh.run_for(10s);
    expect_open_bug([&] { EXPECT_TRUE(mesh.status(1).sources.empty()); });  // known issue: power-cut
    mesh.run_for(70s);  // the voters wait a minute for a console, and again before they announce the end
    EXPECT_GE(mesh.status(1).view, mesh.status(0).view);
    EXPECT_TRUE(mesh.status(1).sources.empty());
}

TEST(OrderViews, AVoterThatAcceptsInSeveralBootsCountsOnce) {
    using namespace ordering;
    const View view = founding_view({.founders = {{NodeId{1}}, {NodeId{2}}, {NodeId{3}}}});
    GossipStore gossip_store;
    ViewChangeState view_change{gossip_store, view};
    const Ballot ballot{.round = 1};
    view_change.post(Proposal{ballot, {.parent = view.name}});
    for (const Memory memory : {Memory::named, Memory::restarted, Memory::blank}) {
        view_change.post(NodeId{1}, Acceptance{ballot, memory});
    }
    EXPECT_FALSE(view_change.chosen());

    view_change.post(NodeId{2}, Acceptance{ballot});
    view_change.post(NodeId{3}, Acceptance{ballot});
    EXPECT_TRUE(view_change.chosen());
}

TEST(OrderViews, ADecisionFitsOnlyTheViewThatItNames) {
    using namespace ordering;
    const View founding = founding_view({.founders = {{NodeId{1}, BootId{1}}}});
    const auto admitting = [&](BootId boot) {
        return next_view(founding, {.parent = founding.name, .change = {.joined = {{NodeId{2}, boot}}}})
            .value();
    };
    const View winner = admitting(BootId{7});
    const View loser = admitting(BootId{8});
    const Decision end{.parent = loser.name, .length = 10, .counts = {1}};
    EXPECT_TRUE(next_view(loser, end));
    EXPECT_FALSE(next_view(winner, end));
}

}  // namespace
}  // namespace emberline::order_test
