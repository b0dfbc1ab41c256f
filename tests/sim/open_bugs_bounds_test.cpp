// The README's known issues in which the mesh misses a stated rate, time or cost. Each story states the
// promise, and is expected to miss it by so much that no other seed would keep it.
#include "scenario/geometry.h"
#include "sim/simulated_register.h"
#include "sim/stories.h"
#include "sim/swarm/draw.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

constexpr double peak_per_second = 30;
constexpr double catch_up_s = 5;
constexpr double cost_max = 0.6;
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

// Unlike play(), it lets commands be left behind. A wrong answer is still a true failure.
RunReport play_safely(Scenario scenario, TrueTime end) {
    scenario.duration = end;
    const RecordedRun run = simulate(scenario, {});
    EXPECT_EQ(run.failure, std::nullopt);
    EXPECT_TRUE(run.report.safe) << summary_text(run.report);
    return run.report;
}

// A mesh that carries the load has each command everywhere within seconds.
void expect_peak_is_not_carried(Scenario scenario, Duration peak) {
    add_load(scenario, nodes(1, 12), peak_per_second, 0s, peak);
    const RunReport report = play_safely(scenario, peak + 10s);
    expect_open_bug([&] { EXPECT_LE(report.everywhere.p99, 5); });
}

void expect_slow_catch_up(const Scenario& scenario, TrueTime end) {
    const std::vector<Heal> heals = play_safely(scenario, end).heals;
    ASSERT_FALSE(heals.empty());
    expect_open_bug([&] { EXPECT_LE(std::ranges::max(heals, {}, &Heal::catch_up).catch_up, catch_up_s); });
}

void expect_high_cost(const Scenario& scenario, TrueTime end) {
    const double cost = play_safely(scenario, end).cost.value();
    expect_open_bug([&] { EXPECT_LE(cost, cost_max); });
}

// For a miss that most seeds show, but not all.
void expect_some_seed_takes_over(double limit_s, double (*seconds_taken)(std::uint64_t seed)) {
    double took = 0;
    for (std::uint64_t seed = 1; seed <= 16 && took <= limit_s; ++seed) {
        took = seconds_taken(seed);
    }
    expect_open_bug([&] { EXPECT_LE(took, limit_s); });
}

// Three raised relays reach, and hear, four times as far.
TEST(OpenBug, ThePeakIsCarriedUnderHilltops) {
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
    expect_peak_is_not_carried(scenario, 25s);
}

TEST(OpenBug, ThePeakIsCarriedWhenFarSendersInterfereAndFarLinksAreWeak) {
    Scenario scenario = wide_field(144);
    scenario.radio.model = RadioModel::sinr;
    expect_peak_is_not_carried(scenario, 20s);
}

TEST(OpenBug, ThePeakIsCarriedThroughOneRelay) {
    Scenario scenario = field(bridge_between(15), 12);
    scenario.radio.loss_min = scenario.radio.loss_max = 0.4;
    expect_peak_is_not_carried(scenario, 60s);
}

TEST(OpenBug, ARelayWithOnlyWeakLinksKeepsUp) {
    Scenario scenario = incident_field();
    list_links(scenario);
    for (ListedLink& link : *scenario.radio.links) {
        link.loss = link.to == node(50) ? 0.95 : link.loss;
    }
    add_load(scenario, nodes(1, 12), 10, 0s, 60s);
    const RunReport report = play_safely(scenario, 90s);
    expect_open_bug([&] { EXPECT_LE(report.everywhere.p99, 5); });
}

TEST(OpenBug, ARegionCatchesUpInFiveSecondsAfterALongCut) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 10, 0s, 90s);
    add_fault(scenario, FaultKind::partition, relays_near(scenario, west_edge, 20), 5s, 65s);
    expect_slow_catch_up(scenario, 110s);
}

TEST(OpenBug, AfterAShortCutAtThePeakARegionCatchesUpAndDelaysNobodyElse) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), peak_per_second, 0s, 30s);
    add_fault(scenario, FaultKind::partition, relays_near(scenario, west_edge, 20), 5s, 15s);
    const RunReport report = play_safely(scenario, 60s);
    const double catch_up = report.heals.at(0).catch_up;
    expect_open_bug([&] { EXPECT_LE(catch_up, catch_up_s); });
    expect_open_bug([&] { EXPECT_LE(report.bystanders.p99, catch_up_s); });
}

// Nothing crosses the healed cut until the next hello.
TEST(OpenBug, RelaysBehindOneLinkCatchUpInFiveSecondsInAnIdleMesh) {
    Scenario scenario = field(line_of(12), 1);
    for (TrueTime at = 0s; at < 30min; at += 3min) {
        add_load(scenario, {node(1)}, 1, at + 1s, at + 2s);
        add_fault(scenario, FaultKind::partition, {node(11), node(12)}, at, at + 2min);
    }
    expect_slow_catch_up(scenario, 30min);
}

TEST(OpenBug, AFieldFifteenHopsLongCatchesUpInFiveSecondsAfterPowerCuts) {
    Scenario scenario = field(ribbon_of(48), 4);
    add_load(scenario, nodes(1, 4), 20, 0s, 150s);
    for (TrueTime at = 10s; at < 150s; at += 35s) {
        add_fault(scenario, FaultKind::crash, nodes(1, 48), at, at + 5s);
    }
    const std::vector<Resume> resumes = play_safely(scenario, 180s).resumes;
    ASSERT_FALSE(resumes.empty());
    expect_open_bug([&] { EXPECT_LE(std::ranges::max(resumes, {}, &Resume::took).took, catch_up_s); });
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
    expect_open_bug([&] { EXPECT_EQ(mesh.status(emptied).delivered, 1U); });
}

double seconds_to_get_a_missed_key(std::uint64_t seed) {
    Scenario scenario = field(line_of(30), 2);
    scenario.seed = seed;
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

TEST(OpenBug, ARegionThatMissedAChangeOfKeyCatchesUpInFiveSeconds) {
    expect_some_seed_takes_over(catch_up_s, seconds_to_get_a_missed_key);
}

TEST(OpenBug, TheCostHoldsWhileEmptyLogsRefill) {
    Scenario scenario = wide_field(256);
    add_load(scenario, nodes(1, 12), 10, 0s, 30s);
    add_fault(scenario, FaultKind::wipe, nodes(193, 256), 25s, 27s);
    expect_high_cost(scenario, 60s);
}

TEST(OpenBug, TheCostHoldsAtOneCommandInTenSeconds) {
    Scenario scenario = wide_field(256);
    add_load(scenario, nodes(1, 12), 0.1, 0s, 60s);
    expect_high_cost(scenario, 70s);
}

TEST(OpenBug, TheCostHoldsOnANarrowField) {
    Scenario scenario = field(line_of(30), 2);
    add_load(scenario, nodes(1, 2), 3, 0s, 30s);
    expect_high_cost(scenario, 45s);
}

// It is too small for collections.
TEST(OpenBug, TheCostHoldsOnAHundredNodesAtFourCommandsASecond) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 4, 0s, 30s);
    expect_high_cost(scenario, 40s);
}

// Each takes a second frame.
TEST(OpenBug, TheCostHoldsForCommandsOfTwoHundredBytesWithThreeTargets) {
    Scenario scenario = wide_field(256);
    add_load(scenario, nodes(1, 12), 5, 0s, 20s);
    for (OfferedCommand& command : scenario.commands) {
        command.targets = nodes(20, 22);
    }
    expect_high_cost(scenario, 30s);
}

void expect_idle_bound_missed(const Scenario& scenario, double size, bool is_table_open) {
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
    expect_open_bug([&] { EXPECT_LE(frames / size / seconds, 0.1); });
}

TEST(OpenBug, AnIdleMeshStaysQuietWhileATableOfUnitsIsOpen) {
    expect_idle_bound_missed(wide_field(256), 256, true);
}

TEST(OpenBug, ASmallIdleMeshStaysQuiet) {
    expect_idle_bound_missed(field(grid_of(25), 3), 25, false);
}

// Each of the six voters that return floods a sign of life every 20 s.
TEST(OpenBug, AMeshStaysQuietWhileItWaitsForVoters) {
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
    expect_open_bug([&] { EXPECT_LE(frames / size / to_seconds(2min), 0.1); });
}

double longest_wait_beside_a_mesh_at_its_peak(std::uint64_t seed) {
    Scenario scenario = two_meshes_field();
    scenario.seed = seed;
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

TEST(OpenBug, NoCommandWaitsOverEightSecondsBesideABusyMesh) {
    expect_some_seed_takes_over(8, longest_wait_beside_a_mesh_at_its_peak);
}

}  // namespace
}  // namespace emberline
