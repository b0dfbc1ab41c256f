// An order to go on that is needless, or whose stand-in fails, leaves the sound mesh working.
#include "sim/simulated_register.h"
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

struct Story {
    Story() {
        warm_up(mesh);
        before = mesh.status(node(1));
        for (const NodeId unit : nodes(2, 12)) {
            stand_in = std::ranges::count(before.voters, unit) == 0 ? unit : stand_in;
        }
    }

    testing::AssertionResult accepts(Duration limit) {
        const Mesh::Label label =
            mesh.submit(node(1), "close gate " + std::to_string(mesh.submitted().size()));
        return testing::AssertionResult{
            mesh.run_until([&] { return mesh.submitted().at(label).accepted_at.has_value(); }, limit)};
    }
    void order_at_cut_off_relay() {
        mesh.cut(FaultKind::partition, {stand_in});
        EXPECT_TRUE(accepts(30s));
        office.order_to_go_on(stand_in, before.voters);
    }
    bool goes_on_within(Duration limit) {
        return mesh.run_until([&] { return mesh.status(stand_in).view > before.view; }, limit);
    }

    Scenario scenario = field(yard_of(12), 1);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    NodeStatus before;
    NodeId stand_in = no_node;
};

TEST(LapsedGoOnStory, TheMeshResumesWheneverItHearsOfANeedlessOrder) {
    for (Duration cut = 4s; cut <= 44s; cut += 4s) {
        Story story;
        story.order_at_cut_off_relay();
        story.mesh.run_for(cut);
        story.mesh.heal();
        story.mesh.run_for(20s);
        story.mesh.crash(story.stand_in);
        // A stand-in that has heard the whole log in time takes the mesh with it.
        if (story.mesh.status(node(1)).view < go_on_view_step) {
            EXPECT_TRUE(story.accepts(3min)) << to_seconds(cut);
        }
    }
}

TEST(LapsedGoOnStory, VotersThatReturnResumeWheneverTheStandInFailedBeforeItMoved) {
    for (Duration life = 4s;; life += 4s) {
        Story story;
        std::set<NodeId> away(story.before.voters.begin(), story.before.voters.end());
        away.insert(node(1));
        std::ranges::for_each(away, [&](NodeId unit) { story.mesh.crash(unit); });
        story.office.order_to_go_on(story.stand_in, story.before.voters);
        if (story.goes_on_within(life)) {
            EXPECT_GT(life, 30s);
            return;
        }
        ASSERT_LT(life, 2min);
        story.mesh.crash(story.stand_in);
        story.mesh.run_for(20s);
        std::ranges::for_each(away, [&](NodeId unit) { story.mesh.boot(unit); });
        EXPECT_TRUE(story.accepts(3min)) << to_seconds(life);
    }
}

TEST(LapsedGoOnStory, NodesCatchUpBesideARelayThatHasGoneOnAlone) {
    constexpr std::size_t missed = 40;  // so many that only a checkpoint helps
    Story story;
    Mesh& mesh = story.mesh;
    story.order_at_cut_off_relay();
    ASSERT_TRUE(story.goes_on_within(2min));
    mesh.heal();
    mesh.run_for(40s);
    std::vector<NodeId> away = story.before.voters;
    std::erase(away, node(1));
    away.resize(2);
    std::ranges::for_each(away, [&](NodeId unit) { mesh.crash(unit); });
    for (std::size_t command = 0; command < missed; ++command) {
        ASSERT_TRUE(story.accepts(30s));
    }
    mesh.run_for(30s);
    std::ranges::for_each(away, [&](NodeId unit) { mesh.boot(unit); });
    for (const NodeId unit : away) {
        EXPECT_TRUE(mesh.run_until([&] { return mesh.delivered_count(unit) == 1 + missed; }, 200s));
    }
}

TEST(OpenBug, TheOrderResumesIfAStandInDiesJustAfterItHasGoneOn) {
    Story story;
    Mesh& mesh = story.mesh;
    ASSERT_EQ(std::ranges::count(story.before.voters, node(1)), 0);
    std::ranges::for_each(story.before.voters, [&](NodeId unit) { mesh.crash(unit); });
    story.office.order_to_go_on(story.stand_in, story.before.voters);
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(1)).view > story.before.view; }, 2min));
    mesh.crash(story.stand_in);
    expect_open_bug([&] { EXPECT_TRUE(story.accepts(3min)); });
}

void swap_console_beside_lone_relay(Duration swap_time, bool cuts_power) {
    Story story;
    Mesh& mesh = story.mesh;
    story.order_at_cut_off_relay();
    ASSERT_TRUE(story.goes_on_within(2min));
    mesh.heal();
    mesh.run_for(2min);
    const std::vector<NodeId> off = cuts_power ? mesh.nodes() : nodes(1, 1);
    std::ranges::for_each(off, [&](NodeId unit) { mesh.crash(unit); });
    mesh.act(ActionKind::wipe_disk, node(1));
    mesh.run_for(swap_time);
    std::ranges::for_each(off, [&](NodeId unit) { mesh.boot(unit); });
    mesh.host(story.stand_in).expect_other_history(mesh.status(story.stand_in).view);
    ASSERT_FALSE(mesh.run_until([&] { return mesh.status(node(1)).view >= go_on_view_step; }, 2min));
    EXPECT_TRUE(story.accepts(30s));
    EXPECT_TRUE(mesh.run_until([&] { return mesh.delivered_count(story.before.voters.back()) == 2; }, 30s));
}

TEST(LapsedGoOnStory, AnEmptiedConsoleJoinsTheWorkingMeshBesideARelayThatHasGoneOnAlone) {
    swap_console_beside_lone_relay(0s, false);
}

TEST(LapsedGoOnStory, SoItDoesAfterTheMeshHasLongHadNoConsole) {
    swap_console_beside_lone_relay(15min, false);
}

TEST(LapsedGoOnStory, SoItDoesAfterAPowerCut) {
    swap_console_beside_lone_relay(15min, true);
}

TEST(LapsedGoOnStory, NorDoesItJoinThatRelayIfTheTwoWereHalfOfTheVoters) {
    const Scenario scenario = field(yard_of(4), 1);
    Mesh mesh{scenario, {.spares = {{node(1), {}}}}};
    SimulatedRegister office{scenario, mesh};
    const auto has_gone_on = [&](NodeId unit) { return mesh.status(unit).view >= go_on_view_step; };
    warm_up(mesh);
    mesh.cut(FaultKind::partition, {node(4)});
    mesh.submit(node(1), "open");
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(2)) > 0; }, 1min));
    office.order_to_go_on(node(4), nodes(1, 3));
    ASSERT_TRUE(mesh.run_until([&] { return has_gone_on(node(4)); }, 2min));
    mesh.heal();
    mesh.run_for(2min);
    ASSERT_THAT(mesh.status(node(4)).alarms, testing::Contains(testing::HasSubstr("split")));
    mesh.host(spare_node(0)).install(office.enrol(node(1), Role::console));
    mesh.boot(spare_node(0));
    EXPECT_FALSE(mesh.run_until([&] { return has_gone_on(spare_node(0)); }, 2min)) << to_seconds(mesh.now());
}

// The order was rightful, and the lost units have worked on by themselves until they are switched off.
class LostSide : public testing::Test, protected Story {
protected:
    void SetUp() override {
        order_at_cut_off_relay();
        ASSERT_TRUE(goes_on_within(2min));
        mesh.heal();
        mesh.run_for(2min);
        ASSERT_THAT(mesh.status(stand_in).alarms, testing::Contains(testing::HasSubstr("split")));
        for (const NodeId unit : mesh.nodes()) {
            mesh.host(unit).answer_to(kept);
            if (unit != stand_in) {
                mesh.crash(unit);
                mesh.act(ActionKind::wipe_disk, unit);
                emptied.push_back(unit);
            }
        }
    }

    Agreement kept = mesh.host(node(1)).agreement();
    std::vector<NodeId> emptied;
};

TEST_F(LostSide, JoinsAtOnceWhenItIsEmptied) {
    std::ranges::for_each(emptied, [&](NodeId unit) { mesh.boot(unit); });
    EXPECT_TRUE(accepts(30s));
}

TEST_F(LostSide, SoItDoesIfTheSurvivorHasRestarted) {
    mesh.crash(stand_in);
    std::ranges::for_each(mesh.nodes(), [&](NodeId unit) { mesh.boot(unit); });
    EXPECT_TRUE(accepts(30s));
}

TEST_F(LostSide, OpenBugItsConsoleDoesThoughItsVotersAreNotHeard) {
    mesh.boot(node(1));
    expect_open_bug([&] { EXPECT_TRUE(accepts(30s)); });
}

}  // namespace
}  // namespace emberline
