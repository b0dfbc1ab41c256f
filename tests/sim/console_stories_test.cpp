// No console may hold the others up for long, whatever becomes of it.
#include "sim/stories.h"

namespace emberline {
namespace {

Scenario busy_field(double per_second) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), per_second, 0s, 25s);
    return scenario;
}

SEEDED_STORY(ConsoleStory, AConsoleThatIsSilentForTenMinutesDelaysNobodyAndIsAsFastAsEver) {
    Scenario scenario = field(grid_of(25), 3);
    add_load(scenario, nodes(2, 3), 0.2, 0s, 610s);
    add_load(scenario, {node(1)}, 1, 602s, 603s);
    const RunReport report = play(scenario, 620s);
    figure("everywhere_p99_s", report.everywhere.p99);
    figure("own_less_p99_s", report.consoles.at(0).everywhere.max - report.everywhere.p99);
}

double stall_after_one_is_lost_to(FaultKind fault) {
    Scenario scenario = busy_field(20);
    add_fault(scenario, fault, {node(1)}, 10s);
    return play(scenario, 40s).stall;
}

SEEDED_STORY(ConsoleStory, AConsoleThatIsLostStallsTheRestForFiveSecondsAtMost) {
    figure("crash_stall_s", stall_after_one_is_lost_to(FaultKind::crash));
    figure("pause_stall_s", stall_after_one_is_lost_to(FaultKind::pause));
    figure("jam_stall_s", stall_after_one_is_lost_to(FaultKind::jam));
    figure("mute_stall_s", stall_after_one_is_lost_to(FaultKind::mute));
}

SEEDED_STORY(ConsoleStory, AConsoleThatDrivesOutOfRangeAndBackLosesNoCommand) {
    Scenario scenario = busy_field(10);
    add_load(scenario, nodes(2, 12), 10, 25s, 60s);  // the rest, whom it must not stall
    const Point home = scenario.nodes[0].place;
    scenario.nodes[0].moves = {{20s, {home.x_m - 8 * layout_range_m, home.y_m}}, {40s, home}};
    const RunReport report = play(scenario, 70s);
    figure("stall_s", report.stall);
    EXPECT_EQ(report.counts.accepted, report.counts.submitted);
}

SEEDED_STORY(ConsoleStory, AConsoleThatDiesWithAVoterStallsTheRestForTenSecondsAtMost) {
    for (std::size_t voter_index = 0; voter_index < 2; ++voter_index) {
        Scenario scenario = busy_field(10);
        Mesh rehearsal{scenario};
        rehearsal.run_for(70s);
        add_fault(scenario, FaultKind::crash, {node(1), rehearsal.status(node(1)).voters.at(voter_index)},
                  10s);
        figure("stall_s", play(scenario, 45s).stall);
    }
}

SEEDED_STORY(ConsoleStory, ElevenOfTwelveGoAtOnceAndTheLastStillWorks) {
    Scenario scenario = incident_field();
    add_load(scenario, {node(12)}, 2, 0s, 25s);
    add_fault(scenario, FaultKind::crash, nodes(1, 11), 10s);
    figure("stall_s", play(scenario, 35s).stall);
}

SEEDED_STORY(ConsoleStory, AJoinCausesNoStall) {
    Scenario scenario = busy_field(5);
    add_fault(scenario, FaultKind::crash, {node(1)}, -60s, 10s);
    figure("stall_s", play(scenario, 40s).stall);
}

SEEDED_STORY(ConsoleStory, AConsoleThatSignsOffIsNotWaitedFor) {
    Mesh mesh{field(grid_of(25), 3)};
    warm_up(mesh);
    mesh.call(node(1), [](Node& console, Instant now) { console.sign_off(now); });
    figure("signed_off_s", seconds_until(mesh, [&] { return !mesh.status(node(1)).source; }));
    const ViewNumber view = mesh.status(node(1)).view;
    mesh.crash(node(1));
    const TrueTime gone = mesh.now();
    EXPECT_TRUE(makes_progress(mesh));
    figure("progress_s", to_seconds(mesh.now() - gone));
    EXPECT_EQ(mesh.status(node(2)).view, view);
}

TEST(ConsoleStory, OverloadAloneDropsNobody) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 80, 0s, 15s);
    Mesh mesh{scenario};
    warm_up(mesh);
    const auto has_dropped_one = [&] { return mesh.status(node(50)).sources.size() < 12; };
    EXPECT_FALSE(mesh.run_until(has_dropped_one, 40s));
    EXPECT_TRUE(makes_progress(mesh, 60s));
}

SEEDED_STORY(ConsoleStory, AConsoleThatRebootsEveryTwentySecondsCannotKeepStallingTheRest) {
    Scenario scenario = field(grid_of(25), 3);
    // The others go on until it is back, or its own wait for readmission would count as a stall.
    add_load(scenario, nodes(2, 3), 2, 0s, 350s);
    add_load(scenario, {node(1)}, 0.2, 2s, 300s);
    for (TrueTime at = 10s; at < 300s; at += 20s) {
        add_fault(scenario, FaultKind::crash, {node(1)}, at, at + 1s);
    }
    const RunReport report = play(scenario, 360s);
    figure("stall_s", report.stall);
    figure("others_p90_s", report.consoles.at(1).everywhere.p90);
}

SEEDED_STORY(ConsoleStory, AConsoleThatFlapsCannotKeepStallingTheRest) {
    Scenario scenario = field(grid_of(25), 3);
    add_load(scenario, nodes(2, 3), 2, 0s, 200s);
    for (TrueTime at = 10s; at < 200s; at += 8s) {
        add_fault(scenario, FaultKind::partition, {node(1)}, at, at + 4s);
    }
    const RunReport report = play(scenario, 230s);
    figure("stall_s", report.stall);
    figure("others_p90_s", report.consoles.back().everywhere.p90);
}

TEST(ConsoleStory, TwoCopiesOfOneConsoleKeepOneOrderAndRaiseAnAlarm) {
    Mesh mesh{field(grid_of(16), 2), {.spares = {{node(1), {140, 140}}}}};
    warm_up(mesh);
    const NodeId copy = spare_node(0);
    mesh.boot_twin(copy, true);
    mesh.run_for(20s);
    mesh.submit(node(1), "from the first");
    mesh.submit(copy, "from the copy");
    mesh.run_for(20s);
    EXPECT_THAT(mesh.delivered(node(16)), ElementsAre("from the first"));
    EXPECT_THAT(mesh.status(copy).alarms, testing::Not(IsEmpty()));

    mesh.crash(node(1));
    mesh.submit(node(2), "from the other");
    mesh.run_for(45s);
    EXPECT_THAT(mesh.delivered(node(16)),
                testing::UnorderedElementsAre("from the first", "from the other", "from the copy"));
}

}  // namespace
}  // namespace emberline
