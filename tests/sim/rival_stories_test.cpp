// A `go-on` by a few units must not harm the side that works, and two sides must not both go on.
#include "sim/gate_story.h"
#include "sim/simulated_register.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using testing::Contains;
using testing::HasSubstr;

class Rivals {
public:
    Rivals(const std::vector<Point>& places, std::size_t consoles) : scenario(field(places, consoles)) {
        warm_up(mesh);
        mesh.host(node(1)).agreement().stand_down();
    }

    bool accepts(NodeId console) {
        const Mesh::Label label = mesh.submit(console, "close " + std::to_string(mesh.submitted().size()));
        return mesh.run_until([&] { return mesh.submitted().at(label).accepted_at.has_value(); }, 1min);
    }
    bool go_on(NodeId at, std::size_t answering) {
        return office.go_on(at, mesh.status(at).voters, answering);
    }
    void switch_off(const std::vector<NodeId>& some) {
        std::ranges::for_each(some, [&](NodeId one) { mesh.crash(one); });
    }
    void switch_on(const std::vector<NodeId>& some) {
        std::ranges::for_each(some, [&](NodeId one) { mesh.boot(one); });
    }
    HistoryName history_of(NodeId unit) { return mesh.status(unit).history.own.name; }

    const Scenario scenario;
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
};

TEST(RivalStory, ANeedlessOrderDoesNotHaltAMeshThatOnceWentOnWithAsFewUnits) {
    Rivals field{yard_of(16), 2};
    Mesh& mesh = field.mesh;
    ASSERT_TRUE(field.accepts(node(1)));
    mesh.run_for(10s);
    field.switch_off(nodes(4, 16));
    ASSERT_TRUE(field.go_on(node(1), 3));
    ASSERT_TRUE(field.accepts(node(1)));
    for (const NodeId one : nodes(4, 16)) {
        mesh.boot(one);
        ASSERT_TRUE(mesh.run_until([&] { return field.history_of(one) != 0; }, 3min));
    }
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(1)).voters.size() == voters_max; }, 3min));
    const std::vector<NodeId> valley{node(2), node(15), node(16)};
    mesh.cut(FaultKind::partition, valley);
    ASSERT_TRUE(field.accepts(node(1)));
    ASSERT_TRUE(field.go_on(node(2), 3));
    ASSERT_TRUE(field.accepts(node(2)));
    mesh.heal();
    mesh.run_for(4min);
    for (const NodeId one : mesh.nodes()) {
        EXPECT_TRUE(!mesh.status(one).halted || std::ranges::count(valley, one) > 0);
    }
    EXPECT_TRUE(mesh.status(node(2)).halted);
    EXPECT_TRUE(field.accepts(node(1)));
}

TEST(OpenBug, AHistoryThatHasGrownToMostUnitsOutweighsAnEarlierOneOfNine) {
    Rivals field{yard_of(22), 2};
    Mesh& mesh = field.mesh;
    ASSERT_TRUE(field.accepts(node(1)));
    std::vector<NodeId> few = nodes(15, 22);
    few.push_back(node(2));
    mesh.cut(FaultKind::partition, few);
    for (const NodeId console : {node(2), node(1)}) {
        for (const NodeId voter : mesh.status(console).voters) {
            if (voter > node(2) && (voter >= node(15)) == (console == node(2))) {
                mesh.crash(voter);
            }
        }
        ASSERT_TRUE(field.go_on(console, 3));
        for (const NodeId one : mesh.nodes()) {
            if (!mesh.host(one).is_up()) {
                mesh.act(ActionKind::wipe_disk, one);
                mesh.boot(one);
            }
        }
        const auto has_nine = [&] { return mesh.status(console).voters.size() == voters_max; };
        ASSERT_TRUE(mesh.run_until(has_nine, 10min));
    }
    ASSERT_TRUE(field.accepts(node(2)) && field.accepts(node(1)));
    mesh.heal();
    mesh.run_for(4min);
    EXPECT_NE(mesh.status(node(1)).halted, mesh.status(node(2)).halted);
    // known issue: two-minorities
    expect_open_bug([&] { EXPECT_FALSE(mesh.status(node(1)).halted); });
}

// The truck stamps it beside the gate, and is told by the voters that it is void. They then burn.
TEST(OpenBug, ACommandThatWasGivenUpMovesNoGateAfterAnOrderToGoOn) {
    constexpr NodeId truck = node(1);
    Rivals field{yard_of(16), 1};
    Mesh& mesh = field.mesh;
    ASSERT_TRUE(field.accepts(truck));
    mesh.run_for(10s);
    std::vector<NodeId> burnt = mesh.status(truck).voters;
    std::erase(burnt, truck);
    burnt.resize(5);
    std::vector<NodeId> valley = nodes(2, 16);
    std::erase_if(valley, [&](NodeId one) { return std::ranges::count(burnt, one) > 0; });
    const NodeId gate = valley.back();
    mesh.cut(FaultKind::partition, burnt);
    const Mesh::Label open =
        mesh.submit(truck, {.payload = {'o', 'p', 'e', 'n'}, .targets = {gate}, .topic = "gate"});
    mesh.run_for(10s);
    mesh.cut(FaultKind::partition, {truck});
    mesh.run_for(3min);
    mesh.heal();
    mesh.cut(FaultKind::partition, valley);
    ASSERT_TRUE(mesh.run_until([&] { return is_settled(answer_to(mesh, open).state); }, 2min));
    ASSERT_EQ(answer_to(mesh, open).state, CommandState::unsent);
    field.switch_off(burnt);
    ASSERT_TRUE(field.go_on(gate, valley.size()));
    mesh.run_for(1min);
    // known issue: given-up-logged
    expect_open_bug([&] { EXPECT_THAT(moves_of(mesh, gate), IsEmpty()); });
}

// Consoles 1 and 2 are at the ends, out of each other's range. The middle has delivered one command more.
class PausedMiddle : public testing::Test, public Rivals {
protected:
    PausedMiddle() : Rivals(places(), 3) {}

    static std::vector<Point> places() {
        std::vector<Point> all(2);
        for (int place = 0; place < 10; ++place) {
            all.push_back({0.6 + 0.3 * place, 0});
        }
        all[1] = {all.back().x_m + 0.6, 0};
        return all;
    }
    void SetUp() override {
        ASSERT_TRUE(accepts(node(1)));
        mesh.run_for(20s);
        mesh.cut(FaultKind::partition, {node(1)});
        mesh.cut(FaultKind::partition, {node(2)});
        ASSERT_TRUE(accepts(node(3)));
        mesh.run_for(20s);
        const std::vector<NodeId> voters = mesh.status(node(3)).voters;
        switch_off(middle);
        ASSERT_TRUE(go_on(node(1), 1));
        // Without three of its voters, it cannot resume after that power cut.
        for (const NodeId voter : voters) {
            if (voter > node(3) && static_cast<unsigned>(voter) % 2 == 0 && lost.size() < 3) {
                lost.push_back(voter);
            }
        }
        std::erase_if(middle, [&](NodeId one) { return std::ranges::count(lost, one) > 0; });
    }

    std::vector<NodeId> middle = nodes(3, 12);
    std::vector<NodeId> lost;
};

TEST_F(PausedMiddle, EveryUnitOfItKnowsOfTheHistoryThatWorksAtOneEnd) {
    mesh.crash(node(2));
    mesh.heal();
    switch_on(middle);
    mesh.run_for(4min);
    for (const NodeId one : middle) {
        const NodeStatus status = mesh.status(one);
        ASSERT_TRUE(status.pause);
        EXPECT_EQ(status.history.working.value_or(History{}).name, history_of(node(1)));
        EXPECT_THAT(status.alarms, Contains(HasSubstr("run go-on --abandon-mesh")));
    }
}

TEST_F(PausedMiddle, OfTwoHistoriesAtItsEndsOnlyOneGoesOn) {
    ASSERT_TRUE(go_on(node(2), 1));
    ASSERT_TRUE(accepts(node(1)) && accepts(node(2)));
    mesh.heal();
    switch_on(middle);
    mesh.run_for(5min);
    ASSERT_TRUE(mesh.status(node(3)).pause);
    EXPECT_TRUE(accepts(node(1)));
    EXPECT_FALSE(accepts(node(2)));
}

// The later end cannot tell news under the earlier key from the word of the revoked.
TEST_F(PausedMiddle, OpenBugTheEndWithTheLaterKeyGivesWayAndTheOtherHasAnAlarm) {
    office.sign({.new_key = true});
    ASSERT_TRUE(go_on(node(2), 1));
    ASSERT_TRUE(accepts(node(1)) && accepts(node(2)));
    mesh.heal();
    switch_on(middle);
    mesh.run_for(12min);
    ASSERT_TRUE(accepts(node(1)));
    EXPECT_THAT(mesh.status(node(1)).alarms, Contains(HasSubstr("two sides take commands")));
    // known issue: later-key-afar
    expect_open_bug([&] { EXPECT_FALSE(accepts(node(2))); });
}

}  // namespace
}  // namespace emberline
