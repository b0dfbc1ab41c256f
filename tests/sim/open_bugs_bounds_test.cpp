// The known issues in which the mesh misses a stated rate, time or cost. limits.toml has
// each promise, and by how much it is missed.
#include "scenario/geometry.h"
#include "sim/simulated_register.h"
#include "sim/stories.h"
#include "sim/swarm/draw.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

constexpr double peak_per_second = 30;
constexpr Point west_edge{-1000, 210};

// A grid with 12 neighbours, and consoles 1 to 12 scattered over it.
Scenario wide_field(std::size_t size) {
    std::vector<Point> places = grid_of(size);
    Random random{Seed{1}};
    shuffle(random, places);
    Scenario scenario = field(places, 12);
    scenario.warmup = 2min;
    return scenario;
}

// Where the p99 lies beyond the run's end, the share still shows how far the mesh has come.
void measure_everywhere(const RunReport& report) {
    figure("everywhere_p99_s", report.everywhere.p99);
    figure("everywhere_share",
           static_cast<double>(report.counts.everywhere) / static_cast<double>(report.counts.submitted));
}

// A mesh that carries the load has each command everywhere within seconds.
void measure_peak(Scenario scenario, Duration peak) {
    add_load(scenario, nodes(1, 12), peak_per_second, 0s, peak);
    measure_everywhere(play_safely(scenario, peak + 10s));
}

void measure_catch_up(const Scenario& scenario, TrueTime end) {
    const std::vector<Heal> heals = play_safely(scenario, end).heals;
    ASSERT_FALSE(heals.empty());
    figure("catch_up_s", std::ranges::max(heals, {}, &Heal::catch_up).catch_up);
}

void measure_cost(const Scenario& scenario, TrueTime end) {
    figure("cost", play_safely(scenario, end).cost.value());
}

// Three raised relays reach, and hear, four times as far.
SEEDED_STORY(OpenBug, ThePeakIsCarriedUnderHilltops) {
    Scenario scenario = wide_field(256);
    list_links(scenario);
    for (const ScenarioNode& hilltop : std::span{scenario.nodes}.last(3)) {
        for (const ScenarioNode& other : std::span{scenario.nodes}.first(253)) {
            const double ranges = distance_m(hilltop.place, other.place) / layout_range_m;
            if (ranges > 1 && ranges <= 4) {
                scenario.radio.links->push_back({hilltop.id, other.id, 0.3});
                scenario.radio.links->push_back({other.id, hilltop.id, 0.3});
            }
        }
    }
    measure_peak(scenario, 25s);
}

SEEDED_STORY(OpenBug, ThePeakIsCarriedWhenFarSendersInterfereAndFarLinksAreWeak) {
    Scenario scenario = wide_field(144);
    scenario.radio.model = RadioModel::sinr;
    measure_peak(scenario, 20s);
}

SEEDED_STORY(OpenBug, ThePeakIsCarriedThroughOneRelay) {
    Scenario scenario = field(bridge_between(15), 12);
    scenario.radio.loss_min = scenario.radio.loss_max = 0.4;
    measure_peak(scenario, 60s);
}

SEEDED_STORY(OpenBug, ARelayWithOnlyWeakLinksKeepsUp) {
    Scenario scenario = incident_field();
    list_links(scenario);
    for (ListedLink& link : *scenario.radio.links) {
        link.loss = link.to == node(50) ? 0.95 : link.loss;
    }
    add_load(scenario, nodes(1, 12), 10, 0s, 60s);
    measure_everywhere(play_safely(scenario, 90s));
}

SEEDED_STORY(OpenBug, ARegionCatchesUpInFiveSecondsAfterALongCut) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 10, 0s, 90s);
    add_fault(scenario, FaultKind::partition, relays_near(scenario, west_edge, 20), 5s, 65s);
    measure_catch_up(scenario, 110s);
}

SEEDED_STORY(OpenBug, AfterAShortCutAtThePeakARegionCatchesUpAndDelaysNobodyElse) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), peak_per_second, 0s, 30s);
    add_fault(scenario, FaultKind::partition, relays_near(scenario, west_edge, 20), 5s, 15s);
    const RunReport report = play_safely(scenario, 60s);
    const double catch_up = report.heals.at(0).catch_up;
    figure("catch_up_s", catch_up);
    figure("bystanders_p99_s", report.bystanders.p99);
}

// Nothing crosses the healed cut until the next hello.
SEEDED_STORY(OpenBug, RelaysBehindOneLinkCatchUpInFiveSecondsInAnIdleMesh) {
    Scenario scenario = field(line_of(12), 1);
    for (TrueTime at = 0s; at < 30min; at += 3min) {
        add_load(scenario, {node(1)}, 1, at + 1s, at + 2s);
        add_fault(scenario, FaultKind::partition, {node(11), node(12)}, at, at + 2min);
    }
    measure_catch_up(scenario, 30min);
}

SEEDED_STORY(OpenBug, AFieldFifteenHopsLongCatchesUpInFiveSecondsAfterPowerCuts) {
    Scenario scenario = field(ribbon_of(48), 4);
    add_load(scenario, nodes(1, 4), 20, 0s, 150s);
    for (TrueTime at = 10s; at < 150s; at += 35s) {
        add_fault(scenario, FaultKind::crash, nodes(1, 48), at, at + 5s);
    }
    const RunReport report = play_safely(scenario, 180s);
    ASSERT_FALSE(report.resumes.empty());
    figure("resumed_s", std::ranges::max(report.resumes, {}, &Resume::took).took);
    // A resumption that is not over by the next cut takes 35 s more, so only this figure moves smoothly.
    figure("delivered_share", static_cast<double>(report.deliveries) /
                                  static_cast<double>(report.nodes * report.counts.submitted));
}

TEST(OpenBug, AnEmptiedUnitDeliversWhatItHasFetchedWhileTheOrderStands) {
    Mesh mesh{field(yard_of(16), 2)};
    warm_up(mesh);
    mesh.submit(node(1), "close gate 7");
    mesh.run_for(10s);
    const NodeId keeper = node(15);
    const NodeId emptied = node(16);
    std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.crash(id); });
    mesh.act(ActionKind::wipe_disk, emptied);
    mesh.boot(keeper);
    mesh.boot(emptied);
    mesh.run_for(1min);
    ASSERT_EQ(mesh.status(keeper).delivered, 1U);
    ASSERT_EQ(mesh.status(emptied).tip, mesh.status(keeper).tip);
    expect_open_bug([&] { EXPECT_EQ(mesh.status(emptied).delivered, 1U); });  // known issue: emptied-waits
}

double seconds_to_get_a_missed_key() {
    const Scenario scenario = field(line_of(30), 2);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    warm_up(mesh);
    mesh.cut(FaultKind::partition, nodes(23, 30));
    mesh.run_for(3min);
    office.sign({.revoked = {node(30)}});
    EXPECT_TRUE(office.hand_to(node(1)));
    EXPECT_TRUE(mesh.run_until([&] { return office.has_taken_effect(node(22)); }, 5min));
    mesh.heal();
    const TrueTime healed = mesh.now();
    mesh.run_until([&] { return office.has_taken_effect(node(29)); }, 5min);
    return to_seconds(mesh.now() - healed);
}

SEEDED_STORY(OpenBug, ARegionThatMissedAChangeOfKeyCatchesUpInFiveSeconds) {
    figure("catch_up_s", seconds_to_get_a_missed_key());
}

SEEDED_STORY(OpenBug, TheCostHoldsWhileEmptyLogsRefill) {
    Scenario scenario = wide_field(256);
    add_load(scenario, nodes(1, 12), 10, 0s, 30s);
    add_fault(scenario, FaultKind::wipe, nodes(193, 256), 25s, 27s);
    measure_cost(scenario, 60s);
}

SEEDED_STORY(OpenBug, TheCostHoldsAtOneCommandInTenSeconds) {
    Scenario scenario = wide_field(256);
    add_load(scenario, nodes(1, 12), 0.1, 0s, 60s);
    measure_cost(scenario, 70s);
}

SEEDED_STORY(OpenBug, TheFirstMinuteOfOneCommandASecondIsQuickAndKeepsTheCost) {
    Scenario scenario = wide_field(256);
    add_load(scenario, nodes(1, 12), 1, 0s, 60s);
    const RunReport report = play(scenario, 70s);
    figure("cost", report.cost.value());
    figure("everywhere_p99_s", report.everywhere.p99);
}

SEEDED_STORY(OpenBug, TheCostHoldsOnANarrowField) {
    Scenario scenario = field(line_of(30), 2);
    add_load(scenario, nodes(1, 2), 3, 0s, 30s);
    measure_cost(scenario, 45s);
}

// It is too small for collections.
SEEDED_STORY(OpenBug, TheCostHoldsOnAHundredNodesAtFourCommandsASecond) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 4, 0s, 30s);
    measure_cost(scenario, 40s);
}

// Each takes a second frame.
SEEDED_STORY(OpenBug, TheCostHoldsForCommandsOfTwoHundredBytesWithThreeTargets) {
    Scenario scenario = wide_field(256);
    add_load(scenario, nodes(1, 12), 5, 0s, 20s);
    for (OfferedCommand& command : scenario.commands) {
        command.targets = nodes(20, 22);
    }
    measure_cost(scenario, 30s);
}

void measure_idle_air(const Scenario& scenario, double size, bool is_table_open) {
    constexpr int seconds = 120;
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.run_for(is_table_open ? 0min : 10min);  // a small mesh is slow to settle
    double frames = 0;
    mesh.on_air = [&](const AirRecord&) { ++frames; };
    for (int second = 0; second < seconds; ++second) {
        if (is_table_open) {
            mesh.call(node(1), [](Node& console, Instant now) { console.want_census(now, true); });
        }
        mesh.run_for(1s);
    }
    figure("frames_a_node_a_second", frames / size / seconds);
}

SEEDED_STORY(OpenBug, AnIdleMeshStaysQuietWhileATableOfUnitsIsOpen) {
    measure_idle_air(wide_field(256), 256, true);
}

SEEDED_STORY(OpenBug, ASmallIdleMeshStaysQuiet) {
    measure_idle_air(field(grid_of(25), 3), 25, false);
}

// Each of the six voters that return floods a sign of life every 20 s.
SEEDED_STORY(OpenBug, AMeshStaysQuietWhileItWaitsForVoters) {
    constexpr std::size_t size = 49;
    Mesh mesh{field(grid_of(size), 1)};
    warm_up(mesh);
    std::vector<NodeId> absent = mesh.status(node(1)).voters;
    std::erase(absent, node(1));
    absent.resize(3);
    std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.crash(id); });
    for (const NodeId id : mesh.nodes()) {
        if (std::ranges::count(absent, id) == 0) {
            mesh.boot(id);
        }
    }
    mesh.run_for(3min);
    ASSERT_EQ(mesh.status(node(1)).pause.value().cause, PauseCause::voters);
    double frames = 0;
    mesh.on_air = [&](const AirRecord&) { ++frames; };
    mesh.run_for(2min);
    figure("frames_a_node_a_second", frames / size / to_seconds(2min));
}

double longest_wait_beside_a_mesh_at_its_peak() {
    const Scenario scenario = two_meshes_field();
    Mesh mesh{scenario, in_two_meshes(scenario)};
    warm_up(mesh);
    for (int turn = 0; turn < 1920; ++turn) {
        mesh.submit(node(turn % 16 == 0 ? 1 : 2), std::string(190, 'x') + std::to_string(turn));
        mesh.run_for(31ms);
    }
    mesh.run_for(30s);
    Duration longest{};
    for (const auto& [label, command] : mesh.submitted()) {
        if (command.console == node(1)) {
            longest = std::max(longest, command.accepted_at.value_or(mesh.now()) - command.at);
        }
    }
    return to_seconds(longest);
}

SEEDED_STORY(OpenBug, NoCommandWaitsOverEightSecondsBesideABusyMesh) {
    figure("longest_wait_s", longest_wait_beside_a_mesh_at_its_peak());
}

}  // namespace
}  // namespace emberline
