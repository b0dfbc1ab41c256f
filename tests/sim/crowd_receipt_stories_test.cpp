// Zones that answer in waves: "done" stays true whatever fails, and is heard in the end.
#include <fmt/format.h>

#include "scenario/streams.h"
#include "sim/simulated_register.h"
#include "sim/stories.h"
#include "sim/swarm/draw.h"

namespace emberline {
namespace {

constexpr std::size_t size = 49;
constexpr std::size_t consoles = 3;
const std::array<std::string, 2> zones{"odd", "even"};

// The applications act, fail or hang, and the model is what they have reported.
class Crowds {
public:
    explicit Crowds(Seed seed) : random_(seed) {
        mesh_.on_entry = [this](NodeId reader, const Entry& entry) {
            if (entry.zone && std::ranges::count(entry.targets, reader) > 0 && random_.chance(0.97)) {
                acting_.emplace(mesh_.now() + draw_span(random_, 10ms, 8s), std::pair{reader, entry.index});
            }
        };
        warm_up(mesh_);
    }

    void give() {
        const NodeId console = node(1 + random_.below(consoles));
        if (mesh_.host(console).is_running()) {
            mesh_.submit(console, {.payload = {++given_},
                                   .expiry = std::nullopt,
                                   .urgent = random_.chance(0.2),
                                   .zone = draw_one(random_, zones),
                                   .topic = "gate"});
        }
    }

    void disturb() {
        const NodeId unit = node(1 + random_.below(size));
        if (const std::uint64_t lot = random_.below(8); !mesh_.host(unit).is_up()) {
            mesh_.boot(unit);
        } else if (lot < 4) {
            mesh_.crash(unit);
        } else if (lot < 5) {
            mesh_.cut(FaultKind::partition, nodes(size - random_.below(14), size));
        } else if (lot < 7) {
            mend();
        } else if (unit > node(consoles) && mesh_.host(node(1)).is_running()) {
            office_.relabel({{unit, "", {draw_one(random_, zones)}}});
            std::ignore = office_.hand_to(node(1));
        }
    }

    void mend() {
        mesh_.heal();
        for (const NodeId unit : mesh_.nodes()) {
            if (!mesh_.host(unit).is_up()) {
                mesh_.boot(unit);
            }
        }
    }

    // Gives the outcomes that their units hold, and their consoles do not.
    int step() {
        mesh_.run_for(200ms);
        std::erase_if(acting_, [&](const auto& action) {
            return action.first <= mesh_.now() && report(action.second.first, action.second.second);
        });
        std::vector<CommandReport> commands;
        for (const NodeId console : nodes(1, consoles)) {
            if (mesh_.host(console).is_up()) {
                std::ranges::move(mesh_.host(console).node().commands(1000), std::back_inserter(commands));
            }
        }
        int unheard = 0;
        for (const CommandReport& command : commands) {
            for (const Receipt& receipt : command.progress.receipts) {
                unheard += check(receipt, command.progress.index.value_or(0)) ? 0 : 1;
            }
        }
        return unheard;
    }

    std::set<std::pair<NodeId, LogIndex>> heard;

private:
    static Scenario zoned_field(bool has_link) {
        Scenario scenario = field(grid_of(size), consoles);
        for (std::size_t place = consoles; place < size; ++place) {
            scenario.nodes[place].label = {node(place + 1), "", {zones.at(place % 2)}};
        }
        if (has_link) {
            scenario.ip_links = {{node(size), node(1), {40ms, 40ms}, 20ms, 2000}};
        }
        return scenario;
    }

    bool report(NodeId unit, LogIndex index) {
        if (mesh_.host(unit).is_running()) {
            const Outcome outcome = random_.chance(0.9) ? Outcome::done : Outcome::failed;
            mesh_.call(unit,
                       [&](Node& at, Instant now) { std::ignore = at.report_outcome(now, index, outcome); });
            reported_.emplace(unit, index, outcome);
        }
        return mesh_.host(unit).is_running();
    }

    bool check(const Receipt& receipt, LogIndex index) {
        const SimulatedHost& unit = mesh_.host(receipt.target);
        const std::optional<Outcome> held = unit.is_up() ? unit.node().reported_outcome(index) : std::nullopt;
        if (receipt.state != ReceiptState::done && receipt.state != ReceiptState::failed) {
            return !held || receipt.state == ReceiptState::cancelled;
        }
        const Outcome told = receipt.state == ReceiptState::done ? Outcome::done : Outcome::failed;
        // What a unit has told has been saved, and so outlasts its restarts.
        EXPECT_TRUE(reported_.contains({receipt.target, index, told}) && (!unit.is_up() || held == told))
            << "unit " << fmt::underlying(receipt.target) << ", entry " << index;
        heard.emplace(receipt.target, index);
        return true;
    }

    Random random_;
    Scenario scenario_ = zoned_field(random_.chance(0.5));
    Mesh mesh_{scenario_};
    SimulatedRegister office_{scenario_, mesh_};
    std::multimap<TrueTime, std::pair<NodeId, LogIndex>> acting_;
    std::set<std::tuple<NodeId, LogIndex, Outcome>> reported_;
    std::uint8_t given_ = 0;
};

class CrowdReceiptSearch : public testing::TestWithParam<std::uint64_t> {};

TEST_P(CrowdReceiptSearch, ConsolesTellJustTheOutcomesThatUnitsHaveSaved) {
    Random random{Seed{GetParam() + (std::uint64_t{this_draw()} << 32U)}};
    Crowds crowds{random.split()};
    for (int step = 0; step < 300 && !HasFailure(); ++step) {
        if (random.chance(0.15)) {
            crowds.give();
        }
        if (random.chance(0.1)) {
            crowds.disturb();
        }
        crowds.step();
    }
    crowds.mend();
    // A console that has asked in vain waits some minutes.
    for (int step = 0; !HasFailure() && (crowds.step() > 0 || step < 300); ++step) {
        ASSERT_LT(step, 3000) << "an outcome is never heard";
    }
    EXPECT_GT(crowds.heard.size(), 100U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrowdReceiptSearch, testing::Range<std::uint64_t>(1, 7));

}  // namespace
}  // namespace emberline
