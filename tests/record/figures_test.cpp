#include "record/figures.h"

#include "record/told_run.h"

namespace emberline {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;
using testing::FieldsAre;

auto about(double value) {
    return DoubleNear(value, 1e-6);
}

std::vector<TrueTime> every(Duration gap, int count) {
    std::vector<TrueTime> times(count);
    std::ranges::generate(times, [&, next = 0]() mutable { return gap * next++; });
    return times;
}

Scenario with_faults(Scenario scenario, std::vector<Fault> faults) {
    scenario.faults = std::move(faults);
    return scenario;
}

TEST(EverywhereTime, RunsFromSubmitToTheLastNodeAndIsRankedNotInterpolated) {
    ToldRun run{told_line(3, every(500ms, 100))};
    for (std::size_t command = 0; command < 100; ++command) {
        run.spread(command, {1, 2});
        run.deliver(3, command, 500ms * command + 1s + 10ms * command);
    }
    const RunReport report = run.recorder.finish();
    EXPECT_THAT(report.everywhere, FieldsAre(100, about(1.49), about(1.89), about(1.98), about(1.99)));
    EXPECT_THAT(report.last_nodes, ElementsAre(FieldsAre(NodeId{3}, 100, 2)));
    EXPECT_TRUE(report.passed());
}

TEST(EverywhereTime, WaitsForANodeThatFailsLaterButNotForOneCutOffMeanwhile) {
    ToldRun run{with_faults(told_line(3, {1s, 9s}), {fault_on(FaultKind::jam, {3}, 10s, 20s)})};
    run.spread(0, {1, 2});
    run.spread(1, {1, 2});
    run.deliver(3, 0, 5s);
    run.deliver(3, 1, 21s);
    const RunReport report = run.recorder.finish();
    EXPECT_THAT(*report.timings[0].everywhere, about(4));
    EXPECT_THAT(*report.timings[1].everywhere, about(0.2));
}

TEST(EverywhereTime, ANodeWithNoLinkIsNamedAndLeftOut) {
    Scenario scenario = told_line(3, {1s});
    scenario.nodes[2].place.y_m = 1e5;
    ToldRun run{scenario};
    run.spread(0, {1, 2});
    const RunReport report = run.recorder.finish();
    EXPECT_THAT(report.never_connected, ElementsAre(NodeId{3}));
    EXPECT_THAT(summary_text(report),
                testing::HasSubstr("never connected  node 3; the figures are for the others"));
    EXPECT_TRUE(report.passed());
}

TEST(EverywhereTime, ARefusalOrALossAtAConnectedConsoleIsInfinitelyLate) {
    ToldRun run{told_line(3, {1s, 2s})};
    run.recorder.submitted(0);
    run.recorder.refused(0);
    run.recorder.submitted(1);
    const RunReport report = run.recorder.finish();
    EXPECT_EQ(report.counts.late, 2);
    EXPECT_EQ(report.everywhere.p50, never);
    EXPECT_TRUE(report.safe);
    EXPECT_FALSE(report.passed());
}

TEST(EverywhereTime, OnlyAnUnacceptedCommandMayDieWithItsConsole) {
    for (const bool accepted : {false, true}) {
        ToldRun run{with_faults(told_line(3, {9s}), {fault_on(FaultKind::crash, {1}, 10s, 20s)})};
        run.recorder.submitted(0);
        if (accepted) {
            run.accept(0);
        }
        const RunReport report = run.recorder.finish();
        EXPECT_EQ(report.passed(), !accepted);
        EXPECT_EQ(report.promises[1].judgement == Judgement::broken, accepted);
        EXPECT_THAT(report.stall, about(accepted ? 80 : 1));
    }
}

double goodput_if(const std::function<TrueTime(int)>& everywhere_at) {
    ToldRun run{told_line(1, every(500ms, 61))};
    for (int command = 0; command < 61; ++command) {
        run.accept(command);
        run.deliver(1, command, everywhere_at(command));
    }
    return run.recorder.finish().goodput;
}

TEST(Goodput, NeitherAFastStartNorALateRushHidesASlowMesh) {
    EXPECT_THAT(goodput_if([](int command) { return 500ms * command + 100ms; }), about(2));
    EXPECT_THAT(goodput_if([](int command) { return 1000ms * command + 100ms; }), about(1));
    EXPECT_THAT(goodput_if([](int command) { return command < 45 ? 29s : 40s; }), about(45.0 / 25));
}

TEST(Cost, CountsEveryFrameFromTimeZeroToTheLastDelivery) {
    ToldRun run{told_line(2, {1s, 2s})};
    for (const TrueTime at : {-1us, 0us, 2'200'000us, 2'200'001us}) {
        run.recorder.transmitted({at, NodeId{1}, 255});
    }
    run.spread(0, {1, 2});
    run.spread(1, {1, 2});
    run.recorder.transmitted({1s, NodeId{2}, 43, Purpose::hello});
    const RunReport report = run.recorder.finish();
    EXPECT_THAT(*report.cost, about(3.0 / 2 / 2));
    EXPECT_THAT(*report.air_cost, about(2.2 / 2 / 2));
    EXPECT_EQ(report.air[static_cast<std::size_t>(Purpose::hello)].frames, 1);
    EXPECT_THAT(report.frames_per_node_second, about(4.0 / 2 / 100));
}

Judgement cost_judgement(int frames_a_command, std::size_t bytes) {
    Scenario scenario = told_line(13, every(1s, 10), bytes);
    scenario.radio.range_m = 5000;
    ToldRun run{scenario};
    for (std::size_t command = 0; command < 10; ++command) {
        run.spread(command, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13});
        for (int frame = 0; frame < frames_a_command; ++frame) {
            run.recorder.transmitted({1s * command, NodeId{1}, 255});
        }
    }
    return run.recorder.finish().promises[4].judgement;
}

TEST(Cost, IsJudgedOnlyWhereItIsPromised) {
    EXPECT_EQ(cost_judgement(7, 200), Judgement::held);
    EXPECT_EQ(cost_judgement(8, 220), Judgement::broken);
    EXPECT_EQ(cost_judgement(8, 221), Judgement::not_judged);
}

TEST(Cost, AKnownMissIsNeitherAPassNorAFailure) {
    ToldRun run{told_line(2, {1s})};
    run.spread(0, {1, 2});
    for (int frame = 0; frame < 2; ++frame) {
        run.recorder.transmitted({1s, NodeId{1}, 255});
    }
    const RunReport report = run.recorder.finish();
    EXPECT_EQ(report.promises[4].judgement, Judgement::missed);
    EXPECT_EQ(report.result(), "missed");
    EXPECT_THAT(summary_text(report), testing::Not(testing::HasSubstr("PASSED")));
}

TEST(Stall, CountsOnlyWhileAConnectedConsolesCommandWaits) {
    ToldRun run{with_faults(told_line(3, {1s, 2s, 30s}), {fault_on(FaultKind::mute, {1}, 29s, 50s)})};
    for (const auto& [command, at] : {std::pair{0, 4s}, {1, 8s}, {2, 52s}}) {
        run.accept(command);
        for (const int node : {1, 2, 3}) {
            run.deliver(node, command, at);
        }
    }
    const RunReport report = run.recorder.finish();
    EXPECT_THAT(report.stall, about(4));
    EXPECT_THAT(report.stall_from, about(4));
}

RunReport heal_with_catch_up_at(std::optional<TrueTime> at) {
    ToldRun run{with_faults(told_line(3, {11s, 12s, 21s}), {fault_on(FaultKind::jam, {3}, 10s, 20s)})};
    for (std::size_t command = 0; command < 3; ++command) {
        run.spread(command, {1, 2});
        if (at) {
            run.deliver(3, command, *at + 1s * command);
        }
    }
    return run.recorder.finish();
}

TEST(CatchUp, EndsWithWhatHadBeenDeliveredAtTheHeal) {
    const RunReport report = heal_with_catch_up_at(23s);
    EXPECT_THAT(report.heals, ElementsAre(FieldsAre(20, 1, 2, 2, about(4), NodeId{3})));
    EXPECT_EQ(report.promises[3].judgement, Judgement::held);
    EXPECT_THAT(heal_with_catch_up_at(25s).promises[3], is_broken_by("6.00 s"));
    EXPECT_THAT(heal_with_catch_up_at(std::nullopt).promises[3], is_broken_by("never"));
}

TEST(CatchUp, NoBacklogOrLoadExcusesMoreThanFiveSeconds) {
    for (const Duration gap : {50ms, 200ms}) {
        ToldRun run{with_faults(told_line(3, every(gap, 200)), {fault_on(FaultKind::jam, {3}, 0s, 50s)})};
        for (std::size_t command = 0; command < 200; ++command) {
            run.spread(command, {1, 2});
        }
        for (std::size_t command = 0; command < 200; ++command) {
            run.deliver(3, command, 56s);
        }
        EXPECT_EQ(run.recorder.finish().promises[3].judgement, Judgement::missed);
    }
}

TEST(Resume, RunsFromTheLastBootToTheNextCommandEverywhere) {
    ToldRun run{with_faults(told_line(2, {1s, 22s}), {fault_on(FaultKind::crash, {1}, 10s, 15s),
                                                      fault_on(FaultKind::wipe, {2}, 10s, 20s)})};
    run.spread(0, {1, 2});
    run.accept(1);
    run.deliver(1, 1, 23s, 2);
    run.deliver(2, 0, 24s, 2);
    run.deliver(2, 1, 27s, 2);
    const RunReport report = run.recorder.finish();
    EXPECT_THAT(report.resumes, ElementsAre(FieldsAre(20, about(7))));
    EXPECT_THAT(*report.timings[0].everywhere, about(0.2));
    EXPECT_TRUE(report.passed());
}

TEST(Figures, NarrowerWaitsLeaveOutTheSlowestNodeTheFaultsNodesAndTheirTimes) {
    Scenario scenario = told_line(4, {10s, 48s, 90s});
    scenario.faults = {fault_on(FaultKind::slow_disk, {3, 4}, 50s)};
    scenario.commands[2].urgent = true;
    ToldRun run{scenario};
    run.spread(0, {4, 1, 3, 2});
    run.spread(1, {1, 2, 3});
    run.deliver(4, 1, 57s);
    run.spread(2, {1, 2, 3});
    const RunReport report = run.recorder.finish();
    const auto waits = [&](std::optional<double> CommandTiming::*wait) {
        return sorted_waits(report.timings, wait);
    };
    EXPECT_THAT(waits(&CommandTiming::everywhere), testing::ElementsAre(0.4, 9, never));
    EXPECT_THAT(waits(&CommandTiming::calm), testing::ElementsAre(0.4, never));
    EXPECT_THAT(waits(&CommandTiming::urgent), testing::ElementsAre(never));
    EXPECT_THAT(waits(&CommandTiming::others), testing::ElementsAre(0.3, 0.3, 0.3));
    EXPECT_THAT(waits(&CommandTiming::bystanders), testing::ElementsAre(0.2, 0.2, 0.2));
    EXPECT_EQ(report.others.p99, 0.3);
}

TEST(Figures, ACommandIsUnconfirmedOnlyIfItsConsoleAndTargetsStayedConnected) {
    Scenario scenario = told_line(3, {10s, 20s, 30s, 40s});
    scenario.faults = {fault_on(FaultKind::crash, {3}, 31s)};
    scenario.commands[0].targets = {NodeId{2}, NodeId{3}};
    scenario.commands[1].targets = {NodeId{2}};
    scenario.commands[2].targets = {NodeId{3}};
    ToldRun run{scenario};
    for (std::size_t command = 0; command < scenario.commands.size(); ++command) {
        run.spread(command, {1, 2});
    }
    run.recorder.confirmed(0, 12s);
    const RunReport report = run.recorder.finish();
    EXPECT_THAT(sorted_waits(report.timings, &CommandTiming::confirmed), testing::ElementsAre(2, never));
    EXPECT_EQ(report.counts.unconfirmed, 1);
}

TEST(Figures, ASupersededCommandIsNotUnconfirmed) {
    Scenario scenario = told_line(2, {10s});
    scenario.commands[0].targets = {NodeId{2}};
    ToldRun run{scenario};
    run.spread(0, {1, 2});
    run.recorder.superseded(0);
    const RunReport report = run.recorder.finish();
    EXPECT_EQ(std::pair(report.counts.superseded, report.counts.unconfirmed), std::pair(1UL, 0UL));
}

}  // namespace
}  // namespace emberline
