// A command that waits at a console while its mesh goes on in a new history keeps its place among the others.
#include "sim/gate_story.h"
#include "sim/simulated_register.h"

namespace emberline {
namespace {

class QueuedAcrossHistories : public testing::TestWithParam<std::uint64_t> {
protected:
    static constexpr std::size_t units = 24;

    static Scenario seeded() {
        Scenario scenario = field(yard_of(units), 2);
        scenario.seed = GetParam();
        return scenario;
    }

    void SetUp() override {
        warm_up(mesh);
        ASSERT_TRUE(makes_progress(mesh));
        mesh.run_for(5s);
        voters = mesh.status(post).voters;
        lost.assign(voters.begin(), voters.begin() + 5);
        while (std::ranges::count(voters, gate) > 0) {
            gate = node(static_cast<std::size_t>(gate) - 1);
        }
    }

    void await_entry(Mesh::Label label) {
        const auto is_at_gate = [&] {
            const std::optional<LogIndex> index = answer_to(mesh, label).index;
            return index && mesh.delivered_count(gate) >= *index;
        };
        ASSERT_TRUE(mesh.run_until(is_at_gate, 3min));
    }

    static constexpr NodeId post = node(1);
    static constexpr NodeId truck = node(2);
    const Scenario scenario = seeded();
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    NodeId gate = node(units);
    std::vector<NodeId> voters;
    std::vector<NodeId> lost;
};

INSTANTIATE_TEST_SUITE_P(, QueuedAcrossHistories, testing::Range<std::uint64_t>(1, 4));

// The survivors' time stands still while they have no power, and the other side's order runs on.
TEST_P(QueuedAcrossHistories, AnOpenFromTheSideWhoseClockIsAheadDoesNotUndoALaterClose) {
    std::vector<NodeId> survivors = mesh.nodes();
    std::erase_if(survivors, [&](NodeId one) { return one == truck || std::ranges::count(lost, one) > 0; });
    std::ranges::for_each(survivors, [&](NodeId one) { mesh.crash(one); });
    mesh.cut(FaultKind::partition, survivors);
    mesh.run_for(10min);
    for (const NodeId one : mesh.running()) {
        if (one != truck) {
            mesh.crash(one);
        }
    }
    const Mesh::Label open = mesh.submit(truck, to_gate("open", gate));

    std::ranges::for_each(survivors, [&](NodeId one) { mesh.boot(one); });
    mesh.run_for(1min);
    ASSERT_TRUE(office.go_on(post, voters, survivors.size()));
    await_entry(mesh.submit(post, to_gate("close", gate)));
    mesh.heal();
    await_entry(open);
    EXPECT_THAT(moves_of(mesh, gate), ElementsAre("close"));
    EXPECT_EQ(answer_to(mesh, open).receipts.at(0).state, ReceiptState::cancelled);
}

TEST_P(QueuedAcrossHistories, ACloseThatWaitsInThePauseUndoesTheOldHistorysLastOpen) {
    await_entry(mesh.submit(truck, to_gate("open", gate)));
    mesh.run_for(1min);
    std::ranges::for_each(lost, [&](NodeId one) { mesh.crash(one); });
    mesh.run_for(2min);
    const Mesh::Label close = mesh.submit(post, to_gate("close", gate));
    ASSERT_TRUE(office.go_on(gate, voters));
    await_entry(close);
    EXPECT_THAT(moves_of(mesh, gate), ElementsAre("open", "close"));
}

}  // namespace
}  // namespace emberline
