// An order to go on that is needless, or whose stand-in fails, leaves the sound mesh working.
#include "sim/simulated_register.h"
#include "sim/stories.h"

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
    // Only that relay answers its census, unless the order abandons the rest.
    bool goes_on(std::size_t answering = 1) {
        mesh.run_for(20s);
        return office.begin(office.sign_history(stand_in, answering));
    }
    bool has_gone_on(NodeId unit) { return mesh.status(unit).history.own.name != 0; }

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
        EXPECT_TRUE(story.accepts(3min)) << to_seconds(cut);
    }
}

TEST(LapsedGoOnStory, VotersThatReturnResumeWheneverTheStandInFailedBeforeItMoved) {
    for (Duration life = 4s; life <= 64s; life += 12s) {
        Story story;
        std::set<NodeId> away(story.before.voters.begin(), story.before.voters.end());
        away.insert(node(1));
        std::ranges::for_each(away, [&](NodeId unit) { story.mesh.crash(unit); });
        story.office.order_to_go_on(story.stand_in, story.before.voters);
        story.mesh.run_for(life);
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
    ASSERT_TRUE(story.goes_on());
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

TEST(LapsedGoOnStory, ASecondOrderResumesTheMeshWheneverTheFirstNodeDies) {
    for (const Duration life : {0ms, 2000ms, 5000ms, 6000ms, 7000ms, 8000ms, 10000ms, 13000ms}) {
        SCOPED_TRACE(to_seconds(life));
        Story story;
        Mesh& mesh = story.mesh;
        ASSERT_EQ(std::ranges::count(story.before.voters, node(1)), 0);
        ASSERT_TRUE(story.accepts(30s));
        mesh.run_for(5s);
        std::ranges::for_each(story.before.voters, [&](NodeId unit) { mesh.crash(unit); });
        ASSERT_TRUE(story.office.go_on(story.stand_in, story.before.voters, 12));
        mesh.run_for(life);
        mesh.crash(story.stand_in);
        if (!story.accepts(1min)) {
            ASSERT_TRUE(story.office.go_on(node(1), mesh.status(node(1)).voters, 12));
        }
        EXPECT_TRUE(makes_progress(mesh, 1min));
    }
}

void swap_console_beside_lone_relay(Duration swap_time, bool cuts_power) {
    Story story;
    Mesh& mesh = story.mesh;
    story.order_at_cut_off_relay();
    ASSERT_TRUE(story.goes_on());
    mesh.heal();
    mesh.run_for(2min);
    const std::vector<NodeId> off = cuts_power ? mesh.nodes() : nodes(1, 1);
    std::ranges::for_each(off, [&](NodeId unit) { mesh.crash(unit); });
    mesh.act(ActionKind::wipe_disk, node(1));
    mesh.run_for(swap_time);
    std::ranges::for_each(off, [&](NodeId unit) { mesh.boot(unit); });
    mesh.host(story.stand_in).expect_other_history(mesh.status(story.stand_in).history.own.name);
    ASSERT_FALSE(mesh.run_until([&] { return story.has_gone_on(node(1)); }, 2min));
    EXPECT_TRUE(story.accepts(30s));
    EXPECT_TRUE(mesh.run_until([&] { return mesh.delivered_count(story.before.voters.back()) == 2; }, 30s));
}

TEST(LapsedGoOnStory, AnEmptiedConsoleJoinsTheWorkingMeshBesideARelayThatHasGoneOnAlone) {
    swap_console_beside_lone_relay(0s, false);
}

TEST(LapsedGoOnStory, AnEmptiedConsoleJoinsTheMeshBesideThatRelayAfterLongWithoutAConsole) {
    swap_console_beside_lone_relay(15min, false);
}

TEST(LapsedGoOnStory, AnEmptiedConsoleJoinsTheMeshBesideThatRelayAfterAPowerCut) {
    swap_console_beside_lone_relay(15min, true);
}

TEST(LapsedGoOnStory, ASwappedConsoleDoesNotJoinThatRelayThoughTheTwoWereHalfOfTheVoters) {
    const Scenario scenario = field(yard_of(4), 1);
    Mesh mesh{scenario, {.spares = {{node(1), {}}}}};
    SimulatedRegister office{scenario, mesh};
    const auto has_gone_on = [&](NodeId unit) { return mesh.status(unit).history.own.name != 0; };
    warm_up(mesh);
    mesh.cut(FaultKind::partition, {node(4)});
    Agreement of_relay = mesh.host(node(4)).agreement();
    mesh.submit(node(1), "open");
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(2)) > 0; }, 1min));
    // It delivers a record that the mesh lacks, so it stays halted.
    mesh.host(node(4)).answer_to(of_relay);
    office.relabel({{node(2), "gate"}});
    ASSERT_TRUE(office.go_on(node(4), nodes(1, 3), 1));
    mesh.heal();
    mesh.run_for(2min);
    ASSERT_TRUE(mesh.status(node(4)).halted);
    mesh.host(spare_node(0)).install(office.enrol(node(1), Role::console));
    mesh.boot(spare_node(0));
    EXPECT_FALSE(mesh.run_until([&] { return has_gone_on(spare_node(0)); }, 2min)) << to_seconds(mesh.now());
}

// The order was rightful, and the lost units have worked on by themselves until they are switched off.
class LostSide : public testing::Test, protected Story {
protected:
    void SetUp() override {
        order_at_cut_off_relay();
        ASSERT_TRUE(goes_on(12));
        mesh.heal();
        mesh.run_for(2min);
        ASSERT_TRUE(mesh.status(node(1)).halted);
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

TEST_F(LostSide, JoinsAtOnceWhenItIsEmptiedThoughTheSurvivorHasRestarted) {
    mesh.crash(stand_in);
    std::ranges::for_each(mesh.nodes(), [&](NodeId unit) { mesh.boot(unit); });
    EXPECT_TRUE(accepts(30s));
}

TEST_F(LostSide, TheLostSidesEmptiedConsoleJoinsAtOnceThoughItsVotersAreNotHeard) {
    mesh.boot(node(1));
    EXPECT_TRUE(accepts(30s));
}

}  // namespace
}  // namespace emberline
