// The known issues of the roster. Each story states the promise, and is expected to miss it.
#include <fmt/format.h>

#include "core/service/console/tagging.h"
#include "sim/simulated_register.h"
#include "sim/stories.h"
#include "sim/zone_story.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

TEST(OpenBug, TheCostHoldsWhileManyUnitsEnrol) {
    constexpr std::size_t units = 260;
    Scenario scenario = field(grid_of(units), 4);
    add_load(scenario, nodes(1, 4), 2, 0s, 30s);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    for (const NodeId unit : nodes(221, 260)) {
        office.install_new_unit(unit);
    }
    warm_up(mesh);
    const LogIndex before = mesh.status(node(1)).delivered;
    double frames = 0;
    mesh.on_air = [&](const AirRecord&) { ++frames; };
    mesh.run_for(35s);
    const auto entries = static_cast<double>(mesh.status(node(1)).delivered - before);
    ASSERT_GT(entries, 0);
    expect_open_bug([&] { EXPECT_LE(frames / entries / units, 0.6); });
}

// The second try must be ordered after the first, and sent before its console has that. So the gap is swept.
TEST_F(ZoneStory, OpenBugOfTwoLongTriesThatCrossARenameNeitherReadsUnknown) {
    NodeId named = node(3);
    NodeId other = gate;
    for (int round = 0; round < 16; ++round) {
        // Too long for a signature, so each try has a MAC for its own target alone.
        Submission close{.payload = Bytes(180, ++sent),
                         .retry_key = fmt::format("9f1c2d3e-aaaa-4bbb-8ccc-{:012}", round),
                         .expiry = std::nullopt,
                         .targets = {named},
                         .by_name = true,
                         .names_typed = hash_of_names("east-gate")};
        mesh.cut(FaultKind::partition, {console});
        restart(console);
        const Mesh::Submitted& first = mesh.submitted().at(mesh.submit(console, close));
        std::swap(named, other);
        std::vector<UnitLabel> labels{{named, "east-gate", {}}, {other, "", {}}};
        std::ranges::sort(labels, {}, &UnitLabel::id);
        relabel(labels);
        mesh.heal();
        ASSERT_TRUE(mesh.run_until([&] { return first.progress.state != CommandState::queued; }, 60s));
        mesh.run_for(round * 25ms);
        close.targets = {named};
        mesh.submit(other_console, close);
        mesh.run_for(20s);
    }
    std::vector<Verdict> verdicts;
    for (LogIndex index = 1; index <= mesh.status(gate).delivered; ++index) {
        verdicts.push_back(entry_at(gate, index).value().verdict);
    }
    expect_open_bug([&] { EXPECT_EQ(std::ranges::count(verdicts, Verdict::unknown), 0); });
}

}  // namespace
}  // namespace emberline
