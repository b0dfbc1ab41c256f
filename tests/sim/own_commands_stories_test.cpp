// What a gate's node keeps for an application that was not there to see it.
#include "core/service/receipt/own_commands.h"
#include "sim/simulated_register.h"
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using enum OwnCommands::Fact;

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

    bool knows(OwnCommands::Fact fact, LogIndex index) {
        bool is_known = false;
        mesh.call(gate, [&](Node& unit, Instant) { is_known = unit.own_commands().knows(fact, index); });
        return is_known;
    }

    LogIndex fail_at_gate() {
        const LogIndex index = tell_gate();
        mesh.call(gate, [&](Node& unit, Instant now) {
            unit.report_outcome(now, index, Outcome::failed, "too old");
        });
        mesh.run_for(10s);
        return index;
    }

    void cut_power_and_lose_gate() {
        std::vector<NodeId> units = mesh.nodes();
        std::ranges::for_each(units, [&](NodeId unit) { mesh.crash(unit); });
        std::erase(units, gate);
        std::ranges::for_each(units, [&](NodeId unit) { mesh.boot(unit); });
    }

    // As long as `emberline act` waits before it restores a position.
    void install_new_gate() {
        office.install_new_unit(gate);
        mesh.boot(gate);
        ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).caught_up; }, 2min));
        mesh.run_for(5s);
    }

    const Scenario scenario = field(yard_of(9), 2);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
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
    EXPECT_TRUE(knows(came_in_time, timely));
    EXPECT_FALSE(knows(came_in_time, late));
}

TEST_F(OwnCommandsStory, AlsoIfItKnewNoAgeAtFirst) {
    EXPECT_TRUE(
        knows(came_in_time,
              send({.expiry = 8s, .targets = {gate}, .expiry_travels = true, .has_unknown_wait = true})));
    mesh.crash(gate);
    const LogIndex late = tell_gate(8s);
    mesh.run_for(30s);
    const LogIndex timely = tell_gate(20s);
    mesh.boot(gate);
    mesh.run_for(1min);
    EXPECT_TRUE(knows(came_in_time, timely));
    EXPECT_FALSE(knows(came_in_time, late));
}

TEST_F(OwnCommandsStory, ASwappedUnitLearnsWhatFailedAtTheOldOne) {
    const LogIndex unanswered = tell_gate();
    const LogIndex failed = fail_at_gate();
    mesh.crash(gate);
    install_new_gate();
    EXPECT_TRUE(knows(failed_before, failed));
    fail_at_gate();  // its notice replaces the old unit's
    restart(gate);
    EXPECT_TRUE(knows(failed_before, failed));
    EXPECT_FALSE(knows(failed_before, unanswered));
}

TEST_F(OwnCommandsStory, AlsoIfAPowerCutHasMadeTheMeshForgetThat) {
    const LogIndex failed = fail_at_gate();
    for (int count = 0; count < 10; ++count) {
        const LogIndex of_lamp = tell_gate();
        mesh.call(gate, [&](Node& unit, Instant now) { unit.report_outcome(now, of_lamp, Outcome::done); });
        mesh.run_for(5s);
    }
    cut_power_and_lose_gate();
    install_new_gate();
    EXPECT_TRUE(knows(failed_before, failed));
}

TEST_F(OwnCommandsStory, AndDozensOfAnotherTopicsCommandsHaveFailedSince) {
    const auto fail = [&](const std::string& text) {
        const LogIndex index = send({.payload = Bytes(text.begin(), text.end()), .targets = {gate}});
        mesh.call(gate, [&](Node& unit, Instant now) { unit.report_outcome(now, index, Outcome::failed); });
        return index;
    };
    const LogIndex refused = fail("open");
    for (std::size_t count = 1; count <= 50; ++count) {
        fail("sign " + std::string(count, 'x'));
        fail(R"({"topic": "lamp", "percent": )" + std::to_string(count) + "}");
        fail(R"({"text": ")" + std::string(count, 'x') + R"(", "topic": "board"})");
    }
    cut_power_and_lose_gate();
    install_new_gate();
    EXPECT_TRUE(knows(failed_before, refused));
}

TEST_F(OwnCommandsStory, OpenBugAlsoIfItsConsoleThenStaysOff) {
    const LogIndex failed = fail_at_gate();
    cut_power_and_lose_gate();
    mesh.crash(node(1));
    install_new_gate();
    expect_open_bug([&] { EXPECT_TRUE(knows(failed_before, failed)); });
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

TEST_F(OwnCommandsStory, OneThatStartsAtThePresentLearnsThatItSkippedACommand) {
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    const LogIndex skipped = tell_gate();
    send({});
    mesh.boot(gate);
    mesh.call(gate, [](Node& unit, Instant now) { std::ignore = unit.start_at_present(now); });
    mesh.run_for(1min);
    mesh.call(gate, [&](Node& unit, Instant) { EXPECT_EQ(unit.own_commands().newest_skipped(), skipped); });
}

}  // namespace
}  // namespace emberline
