// Cuts, fires and what follows a heal.
#include "sim/stories.h"

namespace emberline {
namespace {

constexpr Point centre{210, 210};
constexpr Point west_edge{-1000, 210};

SEEDED_STORY(PartitionStory, ACutOffRelayPausesThenCatchesUp) {
    Mesh mesh{field(line_of(5), 1)};
    warm_up(mesh);
    mesh.cut(FaultKind::partition, {node(5)});
    mesh.submit(node(1), "close gate 7");
    mesh.run_for(10s);
    EXPECT_THAT(mesh.delivered(node(4)), ElementsAre("close gate 7"));
    EXPECT_THAT(mesh.delivered(node(5)), IsEmpty());

    mesh.heal();
    figure("catch_up_s", seconds_until(mesh, [&] { return mesh.delivered_count(node(5)) > 0; }));
    mesh.run_for(5s);
    EXPECT_THAT(mesh.delivered(node(5)), ElementsAre("close gate 7"));
}

TEST(PartitionStory, TheSideWithMostVotersGoesOnAndTheOtherPauses) {
    Mesh mesh{field(yard_of(9), 2)};
    warm_up(mesh);
    mesh.cut(FaultKind::partition, {node(2), node(3), node(4), node(5)});
    mesh.submit(node(1), "from five voters");
    const Mesh::Label cut_off = mesh.submit(node(2), "from four");
    mesh.run_for(30s);
    EXPECT_THAT(mesh.delivered(node(9)), ElementsAre("from five voters"));
    EXPECT_THAT(mesh.delivered(node(3)), IsEmpty());
    EXPECT_FALSE(mesh.submitted().at(cut_off).accepted_at);
    EXPECT_TRUE(mesh.status(node(2)).pause);

    mesh.heal();
    mesh.run_for(30s);
    EXPECT_THAT(mesh.delivered(node(3)), ElementsAre("from five voters", "from four"));
}

SEEDED_STORY(PartitionStory, LosingAWholeCommandPostDoesNotStopTheOrder) {
    Scenario scenario = incident_field();
    for (std::size_t console = 0; console < 8; ++console) {
        scenario.nodes[console].place = {centre.x_m + static_cast<double>(console), centre.y_m};
    }
    add_load(scenario, nodes(9, 12), 3, 0s, 40s);
    add_fault(scenario, FaultKind::crash, nodes(1, 8), 10s);
    add_fault(scenario, FaultKind::crash, relays_near(scenario, centre, 12), 10s);
    figure("stall_s", play(scenario, 55s).stall);
}

SEEDED_STORY(PartitionStory, AFireThatTakesAThirdOfTheFieldOverMinutesDoesNotStopTheOrder) {
    for (const Point start : {west_edge, centre}) {
        Scenario scenario = incident_field();
        add_load(scenario, nodes(1, 12), 1, 0s, 150s);
        TrueTime burns = 0s;
        for (const NodeId relay : relays_near(scenario, start, 33)) {
            add_fault(scenario, FaultKind::crash, {relay}, burns += 4s);
        }
        figure("stall_s", play(scenario, 170s).stall);
    }
}

SEEDED_STORY(PartitionStory, ReplacingAVoterCausesNoStall) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 5, 0s, 50s);
    Mesh mesh{scenario};
    warm_up(mesh);
    const NodeId voter = mesh.status(node(1)).voters.back();
    mesh.crash(voter);
    mesh.run_for(50s);
    EXPECT_THAT(mesh.status(node(1)).voters,
                testing::AllOf(testing::SizeIs(9), testing::Not(testing::Contains(voter))));

    add_fault(scenario, FaultKind::crash, {voter}, 0s);
    figure("stall_s", play(scenario, 60s).stall);
}

Heal heal_after(FaultKind kind, const std::vector<NodeId>& victims, Duration cut, Duration load_after_heal,
                Duration wait = 15s) {
    Scenario scenario = incident_field();
    std::vector<NodeId> consoles = nodes(1, 12);
    std::erase_if(consoles,
                  [&](NodeId console) { return scenario.nodes[scenario.index_of(console)].place.x_m < 150; });
    add_load(scenario, consoles, 5, 0s, 5s + cut + load_after_heal);
    add_fault(scenario, kind, victims, 5s, 5s + cut);
    const RunReport report = play(scenario, 5s + cut + wait);
    return report.heals.at(0);
}

SEEDED_STORY(CatchUpStory, OneNodeGetsAHundredCommandsWithinFiveSeconds) {
    const Heal heal = heal_after(FaultKind::jam, relays_near(incident_field(), centre, 1), 19s, 5s);
    EXPECT_GE(heal.backlog, 85);
    figure("catch_up_s", heal.catch_up);
}

SEEDED_STORY(CatchUpStory, ARelayOfAnIdleMeshCatchesUpWithinFiveSecondsHoweverLongItWasCutOff) {
    Scenario scenario = field(grid_of(16), 1);
    for (TrueTime at = 0s; at < 48min; at += 8min) {
        add_load(scenario, {node(1)}, 1, at + 1s, at + 2s);
        add_fault(scenario, FaultKind::partition, {node(16)}, at, at + 7min);
    }
    const std::vector<Heal> heals = play(scenario, 48min).heals;
    ASSERT_EQ(heals.size(), 6U);
    figure("catch_up_s", std::ranges::max(heals, {}, &Heal::catch_up).catch_up);
}

SEEDED_STORY(CatchUpStory, ARegionGetsFiftyCommandsWithinFiveSeconds) {
    const Heal heal = heal_after(FaultKind::partition, relays_near(incident_field(), west_edge, 20), 10s, 5s);
    EXPECT_GE(heal.backlog, 30);
    figure("catch_up_s", heal.catch_up);
}

SEEDED_STORY(CatchUpStory, ARegionNoticesItsGapThoughNoLaterCommandComes) {
    const Heal heal =
        heal_after(FaultKind::partition, relays_near(incident_field(), west_edge, 20), 70s, -62s);
    EXPECT_GE(heal.backlog, 30);
    figure("catch_up_s", heal.catch_up);
}

SEEDED_STORY(CatchUpStory, OneNodeRefillsALargeBacklogAtFortyASecondUnderLiveTraffic) {
    const Heal heal = heal_after(FaultKind::jam, relays_near(incident_field(), centre, 1), 100s, 15s, 30s);
    figure("entries_a_second", static_cast<double>(heal.backlog) / heal.catch_up);
}

SEEDED_STORY(CatchUpStory, ANodeThatReturnsFarBehindDoesNotHoldAdmissionShut) {
    Scenario scenario = field(grid_of(16), 3);
    add_load(scenario, nodes(1, 3), 10, 0s, 90s);
    add_fault(scenario, FaultKind::crash, {node(11)}, 10s, 46s);
    figure("stamped_p99_s", play(scenario, 110s).stamped.p99);
}

SEEDED_STORY(CatchUpStory, ARegionRefillsALargeBacklogAtTwelveASecondUnderLiveTraffic) {
    const Heal heal =
        heal_after(FaultKind::partition, relays_near(incident_field(), west_edge, 20), 60s, 25s, 40s);
    figure("entries_a_second", static_cast<double>(heal.backlog) / heal.catch_up);
}

std::vector<NodeId> every_fourth_relay() {
    std::vector<NodeId> relays = nodes(13, 100);
    std::erase_if(relays, [](NodeId relay) { return static_cast<int>(relay) % 4 != 0; });
    return relays;
}

SEEDED_STORY(CatchUpStory, AQuarterOfTheFieldRefillsEmptyDisksWithoutHoldingUpTheOrder) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 10, 0s, 80s);
    add_fault(scenario, FaultKind::wipe, every_fourth_relay(), 40s, 45s);
    const RunReport report = play(scenario, 110s);
    figure("stall_s", report.stall);
    figure("accepted_p99_s", report.accepted.p99);
}

void refill_a_quarter_with_little_air_to_spare() {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 14, 0s, 90s);
    add_fault(scenario, FaultKind::wipe, every_fourth_relay(), 50s, 55s);
    const RunReport report = play(scenario, 145s);
    figure("accepted_p90_s", report.accepted.p90);
    figure("cost", report.cost.value());
    figure("stall_s", report.stall);
}

SEEDED_STORY(CatchUpStory, AQuarterOfTheFieldRefillsEmptyDisksWithLittleAirToSpare) {
    refill_a_quarter_with_little_air_to_spare();
}

// Its seeds include a rare one: see journal/limits-over-seeds.md.
SEEDED_STORY(OpenBug, NoRefillWithLittleAirToSpareStallsTheOrder) {
    refill_a_quarter_with_little_air_to_spare();
}

SEEDED_STORY(CatchUpStory, OpenBugAQuarterOfTheFieldRefillsAtThePeakWithoutHoldingUpTheOrder) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 30, 0s, 90s);
    add_fault(scenario, FaultKind::wipe, every_fourth_relay(), 50s, 55s);
    figure("stall_s", play_safely(scenario, 100s).stall);
}

}  // namespace
}  // namespace emberline
