// A command is undone only by a later one, or by an urgent one that may be later. Whoever loses is told.
#include "sim/gate_story.h"

namespace emberline {
namespace {

using testing::SizeIs;

constexpr NodeId post = node(1);
constexpr NodeId truck = node(2);
constexpr NodeId gate = node(12);

class StandingStory : public testing::TestWithParam<std::uint64_t> {
protected:
    static Scenario seeded() {
        Scenario scenario = field(grid_of(12), 2);
        scenario.seed = GetParam();
        return scenario;
    }

    void SetUp() override {
        warm_up(mesh);
        mesh.run_for(20s);
    }

    // Its sender hears of it exactly if it does not stand.
    void expect_told(Mesh::Label label, bool has_lost) {
        const CommandUpdate answer = answer_to(mesh, label);
        ASSERT_TRUE(answer.index);
        EXPECT_FALSE(answer.may_be_superseded);
        EXPECT_EQ(answer.receipts.at(0).state == ReceiptState::cancelled, has_lost);
        EXPECT_THAT(answer.superseded_by, SizeIs(has_lost ? 1 : 0));
    }

    void expect_closed_and_told(Mesh::Label open, Mesh::Label close) {
        mesh.run_for(60s);
        const std::vector<std::string> moves = moves_of(mesh, gate);
        ASSERT_FALSE(moves.empty());
        EXPECT_EQ(moves.back(), "close");
        expect_told(open, moves.size() == 1);
        expect_told(close, false);
    }

    void restart(NodeId unit, bool is_wiped = false) {
        mesh.crash(unit);
        if (is_wiped) {
            mesh.act(ActionKind::wipe_disk, unit);
        }
        mesh.boot(unit);
    }

    void cut_power() {
        std::ranges::for_each(mesh.nodes(), [&](NodeId unit) { mesh.crash(unit); });
        mesh.run_for(1min);
        std::ranges::for_each(mesh.nodes(), [&](NodeId unit) { mesh.boot(unit); });
    }

    Mesh::Label say(NodeId console, std::uint16_t giver, std::string_view action, bool urgent = false) {
        Given given = give(mesh, giver, to_gate(action, gate, urgent));
        return try_at(mesh, console, given);
    }

    Mesh mesh{seeded()};
};

INSTANTIATE_TEST_SUITE_P(, StandingStory, testing::Range<std::uint64_t>(1, 5));

TEST_P(StandingStory, AnUrgentCloseAtAnotherConsoleHoldsAgainstAnOpenJustBeforeIt) {
    const Mesh::Label open = mesh.submit(post, to_gate("open", gate));
    mesh.run_for(100ms);
    expect_closed_and_told(open, mesh.submit(truck, to_gate("close", gate, true)));
}

TEST_P(StandingStory, AnOpenThatLayAtAFrozenConsoleDoesNotFollowAnUrgentClose) {
    mesh.act(ActionKind::pause, post);
    mesh.run_for(100ms);
    const Mesh::Label close = mesh.submit(truck, to_gate("close", gate, true));
    mesh.run_for(20s);
    mesh.act(ActionKind::resume, post);
    Submission open = to_gate("open", gate);
    open.waited = 20100ms;  // it spans the whole freeze, and so has no giver
    expect_closed_and_told(mesh.submit(post, open), close);
    EXPECT_THAT(moves_of(mesh, gate), ElementsAre("close"));
}

TEST_P(StandingStory, ARoutineCommandFromACutOffConsoleDoesNotUndoALaterOne) {
    mesh.cut(FaultKind::partition, {post});
    const Mesh::Label open = mesh.submit(post, to_gate("open", gate));
    mesh.run_for(15s);
    const Mesh::Label close = mesh.submit(truck, to_gate("close", gate));
    mesh.run_for(15s);
    mesh.heal();
    expect_closed_and_told(open, close);
    EXPECT_THAT(moves_of(mesh, gate), ElementsAre("close"));
}

TEST_P(StandingStory, ALaterCommandFromACutOffConsoleHoldsOnceItIsBack) {
    mesh.cut(FaultKind::partition, {post});
    mesh.run_for(15s);
    const Mesh::Label open = mesh.submit(truck, to_gate("open", gate));
    mesh.run_for(1s);
    const Mesh::Label close = mesh.submit(post, to_gate("close", gate));
    mesh.run_for(30s);
    mesh.heal();
    expect_closed_and_told(open, close);
}

TEST_P(StandingStory, ACommandThatLayInAMachineWhoseClockStoodDoesNotPassForNew) {
    mesh.cut(FaultKind::partition, {post});
    mesh.run_for(30s);
    const Mesh::Label open = mesh.submit(post, to_gate("open", gate));
    Submission brief = to_gate("open briefly", gate);
    brief.expiry = expiry_default;
    const Mesh::Label lapsed = mesh.submit(post, brief);
    mesh.act(ActionKind::pause, post);
    mesh.run_for(10s);
    const Mesh::Label close = mesh.submit(truck, to_gate("close", gate));
    mesh.run_for(50s);
    mesh.hold_clock(post, 60s);
    mesh.act(ActionKind::resume, post);
    mesh.heal();
    expect_closed_and_told(open, close);
    const CommandUpdate ending = answer_to(mesh, lapsed);
    EXPECT_EQ(ending.state, ending.proof ? CommandState::unsent : CommandState::expired);
}

TEST_P(StandingStory, AnUrgentCloseThatExpiresInACutStillKeepsTheGateFromOpening) {
    mesh.cut(FaultKind::partition, {post});
    restart(post);
    Submission open = to_gate("open", gate);
    Submission close = to_gate("close", gate, true);
    open.expiry = 60s;
    close.expiry = 5s;
    const Mesh::Label older = mesh.submit(post, open);
    const Mesh::Label newer = mesh.submit(post, close);
    mesh.run_for(15s);
    mesh.heal();
    expect_closed_and_told(older, newer);
    EXPECT_THAT(moves_of(mesh, gate), ElementsAre("close"));
}

TEST_P(StandingStory, ARetryAtAnotherConsoleDoesNotUndoWhatItsGiverSaidSince) {
    mesh.cut(FaultKind::partition, {post});
    Given open = give(mesh, 1, to_gate("open", gate));
    try_at(mesh, post, open);
    Given close = give(mesh, 1, to_gate("close", gate));
    const Mesh::Label newer = try_at(mesh, truck, close);
    mesh.run_for(20s);
    const Mesh::Label retry = try_at(mesh, truck, open);
    mesh.heal();
    expect_closed_and_told(retry, newer);
    EXPECT_THAT(moves_of(mesh, gate), ElementsAre("close"));
}

TEST_P(StandingStory, ARetryAtARestartedConsoleUndoesAnOlderCommandOfAnother) {
    const Mesh::Label open = mesh.submit(truck, to_gate("open", gate));
    mesh.run_for(70s);
    Given close = give(mesh, 1, to_gate("close", gate));
    mesh.crash(post);
    mesh.run_for(10s);
    mesh.boot(post);
    expect_closed_and_told(open, try_at(mesh, post, close));
}

TEST_P(StandingStory, TheFirstCommandAfterAPowerCutUndoesTheLastOneBeforeIt) {
    const Mesh::Label open = mesh.submit(truck, to_gate("open", gate));
    mesh.run_for(5s);
    cut_power();
    expect_closed_and_told(open, mesh.submit(post, to_gate("close", gate)));
}

TEST_P(StandingStory, GiversKeepTheirOrderAtOneConsoleFromTheMomentThatThePowerIsBack) {
    cut_power();
    const Mesh::Label open = say(post, 1, "open");
    mesh.run_for(300ms);
    expect_closed_and_told(open, say(post, 2, "close"));
}

TEST_P(StandingStory, GiversKeepTheirOrderAtTwoConsolesWhileTheOrderResumes) {
    for (const auto& [first, second] : {std::pair{post, truck}, {truck, post}}) {
        cut_power();
        mesh.run_for(4s);
        say(first, 1, "open", true);
        mesh.run_for(1s);
        const Mesh::Label close = say(second, 2, "close");
        mesh.run_for(60s);
        EXPECT_EQ(moves_of(mesh, gate).back(), "close");
        expect_told(close, false);
    }
}

TEST_P(StandingStory, AnUrgentOpenThatAPowerCutCaughtOnItsWayUndoesNoCloseFromAfterIt) {
    mesh.cut(FaultKind::partition, {truck});
    mesh.run_for(30s);
    const Mesh::Label open = say(truck, 1, "open", true);
    mesh.run_for(1s);
    ASSERT_EQ(answer_to(mesh, open).state, CommandState::pending);
    cut_power();
    mesh.heal();
    mesh.run_for(5s);
    expect_closed_and_told(open, say(post, 2, "close"));
}

TEST_P(StandingStory, AnUrgentOpenThatWasQueuedThroughAPowerCutUndoesNoCloseFromAfterIt) {
    mesh.cut(FaultKind::partition, {truck});
    restart(truck);
    const Mesh::Label open = say(truck, 1, "open", true);
    mesh.run_for(1s);
    cut_power();
    mesh.heal();
    mesh.run_for(5s);
    expect_closed_and_told(open, say(post, 2, "close"));
}

TEST_P(StandingStory, GiversKeepTheirOrderAtAConsoleThatHasBootedOutOfReach) {
    mesh.crash(truck);
    mesh.run_for(10min);
    mesh.cut(FaultKind::partition, {truck});
    mesh.boot(truck);
    const Mesh::Label open = say(truck, 1, "open", true);
    mesh.run_for(1s);
    const Mesh::Label close = say(truck, 2, "close");
    mesh.run_for(10s);
    mesh.heal();
    expect_closed_and_told(open, close);
}

TEST_P(StandingStory, GiversKeepTheirOrderInAMachineWhoseClockHasStoodSince) {
    mesh.cut(FaultKind::partition, {truck});
    mesh.submit(truck, to_gate("probe", post));
    mesh.run_for(30s);
    const Mesh::Label open = say(truck, 1, "open");
    mesh.run_for(5s);
    const Mesh::Label close = say(truck, 2, "close");
    mesh.act(ActionKind::pause, truck);
    mesh.run_for(60s);
    mesh.hold_clock(truck, 60s);
    mesh.act(ActionKind::resume, truck);
    mesh.heal();
    expect_closed_and_told(open, close);
}

TEST_P(StandingStory, ACloseThatWasGivenWhileItsConsolesClockStoodDoesNotPassForOld) {
    mesh.cut(FaultKind::partition, {truck});
    mesh.submit(truck, to_gate("probe", post));
    mesh.run_for(30s);
    const Mesh::Label open = say(truck, 1, "open");
    mesh.act(ActionKind::pause, truck);
    mesh.run_for(30s);
    Given close = give(mesh, 2, to_gate("close", gate, true));
    mesh.run_for(30s);
    mesh.hold_clock(truck, 60s);
    mesh.act(ActionKind::resume, truck);
    mesh.heal();
    expect_closed_and_told(open, try_at(mesh, truck, close));
}

// The truck sees the same as if it had been off for a minute longer, and its command were the newer one.
TEST_P(StandingStory, ACommandFromBeforeAConsoleFirstHeardTheMeshDoesNotPassForNew) {
    mesh.cut(FaultKind::partition, {truck});
    restart(truck);
    mesh.run_for(5s);
    Submission opening = to_gate("open", gate);
    opening.has_unknown_wait = true;  // its age is an open bug
    const Mesh::Label open = mesh.submit(truck, opening);
    mesh.act(ActionKind::pause, truck);
    mesh.run_for(30s);
    const Mesh::Label close = say(post, 2, "close");
    mesh.run_for(30s);
    mesh.hold_clock(truck, 60s);
    mesh.act(ActionKind::resume, truck);
    mesh.heal();
    expect_closed_and_told(open, close);
}

// Its clock steps by only the 10 s that it was off, so even a pause of that length would leave the close
// later.
TEST_P(StandingStory, ACloseLongAfterABootOutOfReachUndoesAnOpenFromBeforeThatBoot) {
    mesh.submit(truck, to_gate("close", gate));
    mesh.run_for(5s);
    mesh.crash(truck);
    mesh.submit(post, to_gate("open", gate));
    mesh.run_for(10s);
    mesh.cut(FaultKind::partition, {truck});
    mesh.boot(truck);
    mesh.run_for(60s);
    const Mesh::Label close = mesh.submit(truck, to_gate("close", gate));
    mesh.heal();
    mesh.run_for(60s);
    EXPECT_THAT(moves_of(mesh, gate), ElementsAre("close", "open", "close"));
    EXPECT_THAT(answer_to(mesh, close).superseded_by, IsEmpty());
}

TEST_P(StandingStory, ATryThatExpiredInACutNamesItsRetryOnceTheConsoleIsBack) {
    mesh.cut(FaultKind::partition, {truck});
    restart(truck);
    Given close = give(mesh, 1, to_gate("close", gate));
    close.submission.expiry = 10s;
    const Mesh::Label first = try_at(mesh, truck, close);
    const Mesh::Label retry = try_at(mesh, post, close);
    mesh.run_for(15s);
    mesh.heal();
    mesh.run_for(30s);
    const LogIndex index = answer_to(mesh, retry).index.value();
    mesh.call(truck, [&](Node& sender, Instant) {
        const CommandReport report = sender.command(mesh.submitted().at(first).progress.ticket).value();
        EXPECT_EQ(report.progress.state, CommandState::expired);
        EXPECT_EQ(report.other_try, index);
    });
}

TEST_P(StandingStory, AConsoleKnowsThatItHoldsASubjectThoughAnUrgentCommandSupersededItsTake) {
    const auto take = [] {
        return Submission{.payload = {'t'},
                          .expiry = std::nullopt,
                          .targets = {gate},
                          .if_quiet_since = 0,
                          .subject = "sector-3"};
    };
    mesh.cut(FaultKind::partition, {post});
    const Mesh::Label first = mesh.submit(post, take());
    mesh.run_for(15s);
    mesh.submit(truck, {.payload = {'l'}, .urgent = true, .targets = {gate}});
    mesh.run_for(15s);
    mesh.heal();
    mesh.run_for(60s);
    const Mesh::Label second = mesh.submit(truck, take());
    mesh.run_for(10s);
    expect_told(first, true);
    EXPECT_EQ(answer_to(mesh, first).verdict, Verdict::applies);
    EXPECT_EQ(answer_to(mesh, second).verdict, Verdict::overridden);
    EXPECT_THAT(moves_of(mesh, gate), ElementsAre("l"));
}

TEST_P(StandingStory, AConsoleThatHadLostTheRivalToDamageTellsItsSenderOnceItIsRefilled) {
    Given open = give(mesh, 1, to_gate("open", gate));
    mesh.run_for(5s);
    mesh.submit(post, to_gate("close", gate));
    mesh.submit(post, "later");
    mesh.run_for(20s);
    mesh.host(truck).disk().folder.entries.at(1) = {};
    const Mesh::Label label = try_at(mesh, truck, open);
    mesh.run_for(60s);
    expect_told(label, true);
}

TEST_P(StandingStory, AGateThatHasLostARivalToDamageWaitsForItsRefill) {
    Given close = give(mesh, 1, to_gate("close", gate, true));
    mesh.submit(post, to_gate("open", gate));
    mesh.submit(post, "later");
    mesh.run_for(20s);
    mesh.host(gate).disk().folder.entries.at(1) = {};
    std::vector<Verdict> verdicts;
    mesh.on_entry = [&](NodeId reader, const Entry& entry) {
        if (reader == gate) {
            verdicts.push_back(entry.verdict);
        }
    };
    try_at(mesh, truck, close);
    mesh.run_for(20s);
    EXPECT_THAT(verdicts, ElementsAre(Verdict::applies));
}

TEST_P(StandingStory, AWipedConsoleAnswersDuringItsRefillAndALateStarterAgrees) {
    mesh.submit(truck, to_gate("open", gate));
    for (std::uint16_t count = 0; count < 400; ++count) {
        mesh.submit(truck, std::string(900, 'x') + std::to_string(count));
    }
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(gate) == 401; }, 10min));
    restart(post, true);
    restart(gate, true);
    mesh.call(gate, [](Node& late, Instant now) { late.start_at_present(now); });
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(post).sources.size() == 2; }, 1min));
    mesh.run_for(10s);
    Given close = give(mesh, 1, to_gate("close", gate));
    const Mesh::Label label = try_at(mesh, post, close);
    ASSERT_TRUE(mesh.run_until([&] { return answer_to(mesh, label).index.has_value(); }, 1min));
    ASSERT_LT(mesh.status(post).delivered, 401U);
    expect_told(label, false);
    mesh.run_for(20s);
    EXPECT_THAT(moves_of(mesh, gate), ElementsAre("close"));
}

TEST(StandingFigures, ASupersededCommandIsNotCountedAsUnconfirmed) {
    Scenario scenario = field(grid_of(12), 2);
    scenario.faults = {{1s, 20s, FaultKind::partition, {post}}};
    scenario.commands = {{.at = 10s, .console = post, .bytes = 20, .targets = {node(11), gate}},
                         {.at = 12s, .console = truck, .bytes = 20, .targets = {gate}, .urgent = true}};
    const RunReport report = play(scenario, 90s);
    EXPECT_EQ(report.counts.superseded, 1U);
    EXPECT_EQ(report.counts.unconfirmed, 0U);
}

}  // namespace
}  // namespace emberline
