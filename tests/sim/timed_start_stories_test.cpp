// A unit that could tell the time since a stamp still can, whatever other consoles and their clocks do.
#include <gtest/gtest.h>

#include "sim/gate_story.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

constexpr NodeId siren = node(14);
constexpr std::size_t trucks = 6;

// The first console has a radio, and each truck only a link.
Scenario base_with_linked_trucks() {
    std::vector<Point> places = grid_of(16);
    for (std::size_t truck = 1; truck <= trucks; ++truck) {
        places.at(truck).x_m += 1000 * static_cast<double>(truck);
    }
    Scenario scenario = field(places, 1 + trucks);
    for (std::size_t truck = 1; truck <= trucks; ++truck) {
        scenario.ip_links.push_back({node(1 + truck), node(13), {20ms, 20ms}, 1ms, 2000});
    }
    return scenario;
}

LogIndex send(Mesh& mesh, NodeId console) {
    const Mesh::Label label = mesh.submit(console, to_gate(fmt::format("at {}", mesh.now().count()), siren));
    const auto index = [&] { return answer_to(mesh, label).index; };
    EXPECT_TRUE(mesh.run_until([&] { return index() && index() <= mesh.delivered_count(siren); }, 3min));
    return index().value();
}

void expect_time_runs_on(Mesh& mesh, LogIndex index, const std::function<void()>& upheaval) {
    const auto since_stamp = [&] {
        std::optional<Duration> since;
        mesh.call(siren, [&](Node& unit, Instant now) {
            since = unit.freshness(now, unit.entry(index).value()).since_stamp;
        });
        return since;
    };
    mesh.run_for(15s);
    const Duration offset = since_stamp().value() - mesh.now();
    upheaval();
    mesh.run_for(30s);
    ASSERT_TRUE(since_stamp());
    EXPECT_LT(abs(*since_stamp() - mesh.now() - offset), 1s);
}

TEST(TimedStart, OutlastsTheRestartOfALinkedConsole) {
    Mesh mesh{base_with_linked_trucks()};
    warm_up(mesh);
    expect_time_runs_on(mesh, send(mesh, node(2)), [&] {
        mesh.crash(node(2));
        mesh.run_for(1s);
        mesh.boot(node(2));
        send(mesh, node(2));
    });
}

TEST(OpenBug, ATimedStartOutlastsTheRestartsOfALinkedConsoleAndItsTarget) {
    Mesh mesh{base_with_linked_trucks()};
    warm_up(mesh);
    const LogIndex index = send(mesh, node(2));
    for (const NodeId unit : {node(2), siren}) {
        mesh.run_for(15s);
        mesh.crash(unit);
        mesh.run_for(1s);
        mesh.boot(unit);
        send(mesh, node(2));
    }
    mesh.run_for(30s);
    mesh.call(siren, [&](Node& unit, Instant now) {
        // known issue: start-unknown
        expect_open_bug([&] { EXPECT_TRUE(unit.freshness(now, unit.entry(index).value()).since_stamp); });
    });
}

TEST(TimedStart, OutlastsMoreLinkedConsolesThanTheLedgerKeeps) {
    Mesh mesh{base_with_linked_trucks()};
    warm_up(mesh);
    expect_time_runs_on(mesh, send(mesh, node(1)), [&] {
        for (std::size_t truck = 1; truck <= trucks; ++truck) {
            send(mesh, node(1 + truck));
        }
        for (std::size_t truck = 1; truck <= trucks; ++truck) {
            mesh.call(node(1 + truck), [](Node& console, Instant now) { console.sign_off(now); });
            mesh.run_for(10s);
        }
        send(mesh, node(1));
    });
}

TEST(TimedStart, OutlastsTheReturnOfAConsoleThatMissedAPowerCut) {
    Mesh mesh{field(grid_of(16), 2)};
    warm_up(mesh);
    std::vector<NodeId> rest = mesh.nodes();
    std::erase(rest, node(2));
    mesh.cut(FaultKind::partition, {node(2)});
    std::ranges::for_each(rest, [&](NodeId unit) { mesh.crash(unit); });
    mesh.run_for(1min);
    std::ranges::for_each(rest, [&](NodeId unit) { mesh.boot(unit); });
    mesh.run_for(1min);
    expect_time_runs_on(mesh, send(mesh, node(1)), [&] { mesh.heal(); });
}

}  // namespace
}  // namespace emberline
