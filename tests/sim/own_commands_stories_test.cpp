// What a gate's node keeps for an application that was not there to see it.
#include "core/service/receipt/own_commands.h"
#include "sim/stories.h"

namespace emberline {
namespace {

class OwnCommandsStory : public testing::Test {
protected:
    static constexpr NodeId gate = node(4);

    void SetUp() override { warm_up(mesh); }

    LogIndex send(Submission submission) {
        submission.payload = submission.payload.empty() ? Bytes{++sent} : submission.payload;
        const Mesh::Submitted& command = mesh.submitted().at(mesh.submit(node(1), std::move(submission)));
        EXPECT_TRUE(mesh.run_until([&] { return command.progress.index.has_value(); }, 1min));
        mesh.run_for(5s);
        return command.progress.index.value();
    }

    LogIndex tell_gate(Duration expiry = 1h) {
        return send({.expiry = expiry, .targets = {gate}, .expiry_travels = true});
    }

    void restart(NodeId unit) {
        mesh.crash(unit);
        mesh.boot(unit);
        mesh.run_for(30s);
    }

    bool came_in_time(LogIndex index) {
        bool is_known = false;
        mesh.call(gate, [&](Node& unit, Instant) { is_known = unit.own_commands().came_in_time(index); });
        return is_known;
    }

    const Scenario scenario = field(yard_of(9), 2);
    Mesh mesh{scenario};
    std::uint8_t sent = 0;
};

TEST_F(OwnCommandsStory, ANodeRemembersWhatCameBeforeItsExpiry) {
    const LogIndex timely = tell_gate(8s);
    mesh.cut(FaultKind::partition, {gate});
    mesh.run_for(30s);
    const LogIndex late = tell_gate(8s);
    mesh.run_for(30s);
    mesh.heal();
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered >= late; }, 2min));
    restart(gate);
    EXPECT_TRUE(came_in_time(timely));
    EXPECT_FALSE(came_in_time(late));
}

TEST_F(OwnCommandsStory, ANodeRemembersWhatCameBeforeItsExpiryThoughItKnewNoAgeAtFirst) {
    EXPECT_TRUE(came_in_time(
        send({.expiry = 8s, .targets = {gate}, .expiry_travels = true, .has_unknown_wait = true})));
    mesh.crash(gate);
    const LogIndex late = tell_gate(8s);
    mesh.run_for(30s);
    const LogIndex timely = tell_gate(20s);
    mesh.boot(gate);
    mesh.run_for(1min);
    EXPECT_TRUE(came_in_time(timely));
    EXPECT_FALSE(came_in_time(late));
}

TEST_F(OwnCommandsStory, AConsoleThatWasOffLearnsOfHundredsOfFailuresAndOfTheDoneBeforeThem) {
    constexpr LogIndex commands = 500;
    for (LogIndex count = 1; count < commands; ++count, mesh.run_for(100ms)) {
        const std::string text = std::to_string(count);
        mesh.submit(node(1), {.payload = Bytes(text.begin(), text.end()), .targets = {gate}});
    }
    const LogIndex newest = tell_gate();
    mesh.crash(node(1));
    for (LogIndex age = 0; age < commands; ++age, mesh.run_for(100ms)) {
        mesh.call(gate, [&](Node& unit, Instant now) {
            unit.report_outcome(now, newest - age, age == 0 ? Outcome::done : Outcome::failed);
        });
    }
    restart(gate);
    mesh.boot(node(1));
    mesh.run_for(30min);
    mesh.call(node(1), [&](Node& console, Instant) {
        for (const CommandReport& report : console.commands(commands)) {
            ASSERT_EQ(report.progress.receipts.at(0).state,
                      report.progress.index == newest ? ReceiptState::done : ReceiptState::failed)
                << *report.progress.index;
        }
    });
}

TEST_F(OwnCommandsStory, AConsoleThatStartsAtThePresentLearnsThatItSkippedACommand) {
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    const LogIndex skipped = tell_gate();
    send({});
    mesh.boot(gate);
    mesh.call(gate, [](Node& unit, Instant now) { std::ignore = unit.start_at_present(now); });
    mesh.run_for(1min);
    mesh.call(gate, [&](Node& unit, Instant) { EXPECT_EQ(unit.own_commands().newest_skipped(), skipped); });
}

TEST_F(OwnCommandsStory, AnotherConsoleTellsALateStarterOfASkippedCommandThatFollowsOneOfItsTopic) {
    const auto command = [&](std::string_view topic) {
        return send({.targets = {gate}, .topic = std::string{topic}});
    };
    command(gate_topic);
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    const LogIndex skipped = command(gate_topic);
    command(siren_topic);
    for (const NodeId unit : mesh.nodes()) {  // the mesh forgets what the sender has asked for
        if (unit != gate) {
            mesh.crash(unit);
        }
    }
    for (const NodeId unit : mesh.nodes()) {
        if (unit != gate && unit != node(1)) {
            mesh.boot(unit);
        }
    }
    mesh.run_for(1min);
    mesh.boot(gate);
    mesh.call(gate, [](Node& unit, Instant now) { std::ignore = unit.start_at_present(now); });
    mesh.run_for(1min);
    mesh.call(gate, [&](Node& unit, Instant) {
        EXPECT_EQ(unit.own_commands().newest_skipped(gate_topic), skipped);
    });
}

// `emberline act` drops a timed "close" for a later command of its topic that its node has skipped.
TEST_F(OwnCommandsStory, ALateStarterTakesNoSirensCommandForItsGates) {
    const LogIndex close = send({.targets = {gate}, .topic = std::string{gate_topic}});
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    send({.targets = {gate}, .topic = std::string{siren_topic}});
    const LogIndex sound = send({.targets = {gate}, .topic = std::string{siren_topic}});
    send({});
    mesh.boot(gate);
    mesh.call(gate, [](Node& unit, Instant now) { std::ignore = unit.start_at_present(now); });
    mesh.run_for(1min);
    ASSERT_GT(mesh.status(gate).first_index, sound);
    mesh.call(gate, [&](Node& unit, Instant) {
        EXPECT_EQ(unit.own_commands().newest_skipped(gate_topic), close);
        EXPECT_EQ(unit.own_commands().newest_skipped(siren_topic), sound);
    });
}

}  // namespace
}  // namespace emberline
