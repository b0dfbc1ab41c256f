// Nodes that judge only a few reads' worth in each turn, as those of a real host do on a far longer log.
#include "daemon/host/standing_commands.h"
#include "scenario/provisioning.h"
#include "sim/gate_story.h"

namespace emberline {
namespace {

constexpr NodeId post = node(1);
constexpr NodeId truck = node(2);
constexpr NodeId gate = node(5);
constexpr NodeId other_gate = node(6);

class ShortTurns : public testing::Test {
protected:
    static MeshOptions with_short_turns(const Scenario& scenario) {
        MeshOptions options{.simulation = {.configs = provision_run(scenario)}};
        for (NodeConfig& config : options.simulation.configs) {
            config.caps.judging_work = 8;
        }
        return options;
    }

    // Each has all the others before it as possible rivals.
    void give_a_queue() {
        for (int count = 0; count < 100; ++count) {
            Given given = give(mesh, 1, to_gate(count % 2 == 0 ? "open" : "close", gate));
            last = try_at(mesh, post, given);
        }
        mesh.run_for(60s);
    }

    void SetUp() override {
        warm_up(mesh);
        mesh.run_for(20s);
    }

    const Scenario scenario = field(grid_of(6), 2);
    Mesh mesh{scenario, with_short_turns(scenario)};
    Mesh::Label last{};
};

TEST_F(ShortTurns, ASenderHearsOfALateCommandsIndexOnlyWithItsStanding) {
    Submission both = to_gate("close", gate);
    both.targets.push_back(other_gate);
    Given late = give(mesh, 2, both);
    mesh.run_for(5s);
    give_a_queue();
    mesh.on_command = [](const Mesh::Submitted& command) {
        EXPECT_FALSE(command.progress.may_be_superseded);
    };
    const Mesh::Label label = try_at(mesh, truck, late);
    mesh.run_for(30s);
    const CommandUpdate answer = answer_to(mesh, label);
    EXPECT_FALSE(answer.may_be_superseded);
    EXPECT_THAT(answer.superseded_by, testing::ElementsAre(answer_to(mesh, last).index.value()));
    EXPECT_EQ(answer.receipts.at(0).state, ReceiptState::cancelled);
    EXPECT_EQ(answer.receipts.at(1).state, ReceiptState::delivered);
    EXPECT_EQ(mesh.delivered_count(other_gate), answer.index);
}

TEST_F(ShortTurns, AUnitsWantedPositionIsFoundOverManyTurnsAfterARestart) {
    give_a_queue();
    const LogIndex close = answer_to(mesh, last).index.value();
    mesh.crash(gate);
    mesh.boot(gate);
    StandingCommands commands{256, Pace{mesh.host(gate).config().radio}};
    StandingCommands::Found found;
    int turns = 0;
    for (; found.wanted.empty() && turns < 1000; ++turns) {
        mesh.call(gate, [&](Node& unit, Instant now) {
            found = commands.find(unit, now, gate, close,
                                  [](const Entry&, const Directive&) { return Worth::done; });
        });
        EXPECT_EQ(found.has_gap, found.wanted.empty());
    }
    EXPECT_GT(turns, 50);
    EXPECT_THAT(found.wanted, testing::ElementsAre(std::pair{std::string{gate_topic}, close}));
    EXPECT_LT(commands.entries_read(), 2 * close + 10);
}

}  // namespace
}  // namespace emberline
