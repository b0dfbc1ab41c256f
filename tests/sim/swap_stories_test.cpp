// A gate is swapped, and must be able to check every command that an unswapped one could.
#include "sim/zone_story.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

constexpr std::size_t maced_bytes = 199;  // the story adds one
const auto tells_of_unproven = Contains(HasSubstr("cannot check its last command"));

class SwapStory : public ZoneStory {
protected:
    SwapStory() : ZoneStory(two_zones(9)) {}

    Mesh::Label queue_for_gate(std::size_t bytes = maced_bytes, NodeId sender = console) {
        return queue({.payload = Bytes(bytes), .targets = {gate}}, sender);
    }

    LogIndex tell_gate(std::size_t bytes = maced_bytes, NodeId sender = console) {
        return settle(queue_for_gate(bytes, sender)).progress.index.value();
    }

    void revoke() {
        office.sign({.revoked = {gate}});
        carry_records();
    }

    void swap() {
        mesh.crash(gate);
        office.install_new_unit(gate);
        mesh.boot(gate);
    }

    void revoke_and_swap() {
        revoke();
        swap();
        mesh.run_for(60s);
    }

    void outlast_tickets() {
        Mesh::Label last{};
        for (std::size_t count = 0; count < history_commands_max + 100; ++count) {
            const std::string text = std::to_string(count);
            last = mesh.submit(console, {.payload = {text.begin(), text.end()}, .expiry = std::nullopt});
        }
        ASSERT_TRUE(mesh.run_until([&] { return mesh.submitted().at(last).accepted_at.has_value(); }, 600s));
        send({});
    }

    service::Reading own_reading(LogIndex index) {
        service::Reading reading = service::NotYet::missing;
        mesh.call(gate, [&](Node& unit, Instant now) { reading = unit.read(now, index, {{.unit = gate}}); });
        return reading;
    }

    // What an application obeys that reads on whenever its node has caught up, and never looks back.
    std::vector<LogIndex> follow_inbox(Duration length) {
        std::vector<LogIndex> obeyed;
        LogIndex next = 1;
        for (Duration passed{}; passed < length; passed += 100ms) {
            for (const bool may_read = mesh.status(gate).caught_up; may_read; ++next) {
                service::Reading reading = own_reading(next);
                if (std::holds_alternative<service::NotYet>(reading)) {
                    break;
                }
                if (auto* const got = std::get_if<service::Delivery>(&reading);
                    got != nullptr && std::move(*got).settle().authenticated) {
                    obeyed.push_back(next);
                }
            }
            mesh.run_for(100ms);
        }
        return obeyed;
    }
};

TEST_F(SwapStory, AnApplicationThatNeverLooksBackGetsTheLastCommand) {
    swap();
    mesh.run_for(60s);
    tell_gate(10);
    const LogIndex close = tell_gate();
    swap();
    EXPECT_THAT(follow_inbox(60s), Contains(close));
    EXPECT_THAT(mesh.status(gate).alarms, Not(tells_of_unproven));
}

TEST_F(SwapStory, TheLastCommandsSenderMayLeaveOnceTheOldUnitIsRevoked) {
    const LogIndex close = tell_gate();
    revoke();
    mesh.crash(console);
    swap();
    mesh.run_for(60s);
    restart(gate);
    EXPECT_THAT(binding(gate), ElementsAre(close));
}

TEST_F(SwapStory, WhileItsSenderIsOffTheGateRaisesAnAlarm) {
    const LogIndex close = tell_gate();
    mesh.crash(console);
    mesh.run_for(60s);
    revoke_and_swap();
    EXPECT_TRUE(service::unchecked_entry(own_reading(close)).value().awaits_proof);
    EXPECT_THAT(binding(gate), IsEmpty());
    EXPECT_THAT(mesh.status(gate).alarms, tells_of_unproven);

    mesh.boot(console);
    mesh.run_for(60s);
    EXPECT_THAT(binding(gate), ElementsAre(close));
    EXPECT_THAT(mesh.status(gate).alarms, Not(tells_of_unproven));
}

TEST_F(SwapStory, TheAlarmTellsOfAnUnsignedCommandThatOnlyASupersededOneFollows) {
    settle(queue({.payload = Bytes(maced_bytes), .targets = {gate}, .topic = "gate"}, console));
    settle(queue({.payload = Bytes(10),
                  .expiry = std::nullopt,
                  .targets = {gate},
                  .waited = 60s,
                  .least_wait = 60s,
                  .topic = "gate"},
                 other_console));
    mesh.crash(console);
    mesh.run_for(60s);
    revoke_and_swap();
    EXPECT_THAT(mesh.status(gate).alarms, tells_of_unproven);
}

TEST_F(SwapStory, ANewCommandWaitsForNoSignature) {
    const LogIndex open = tell_gate();
    mesh.crash(console);
    mesh.run_for(60s);
    revoke();
    swap();
    ASSERT_TRUE(mesh.run_until(
        [&] {
            return mesh.status(gate).caught_up && mesh.status(gate).revocation.standing == Standing::holder;
        },
        60s));
    EXPECT_FALSE(service::unchecked_entry(own_reading(open)));
    const LogIndex close = tell_gate(maced_bytes, other_console);
    EXPECT_THAT(follow_inbox(100ms), ElementsAre(close));
}

TEST_F(SwapStory, ACommandFromBeforeTheEnrolmentWaitsForNoSignature) {
    tell_gate();
    mesh.crash(console);
    mesh.run_for(60s);
    revoke();
    const LogIndex close = tell_gate(10, other_console);
    swap();
    ASSERT_TRUE(mesh.run_until(
        [&] {
            return mesh.status(gate).caught_up && mesh.status(gate).revocation.standing == Standing::holder;
        },
        60s));
    EXPECT_THAT(follow_inbox(100ms), ElementsAre(close));
}

// To the console, the one that its disk lacks is just what a thief of the old gate could make.
TEST_F(SwapStory, AConsoleHasOnlyAFewLateSignaturesOpenAtOnce) {
    const std::vector<NodeId> burnt{node(6), node(7), node(8), node(9)};
    for (const NodeId unit : burnt) {
        send({.payload = Bytes(maced_bytes), .targets = {unit}});
    }
    const LogIndex before = mesh.status(console).delivered;
    std::size_t most_open = 0;
    mesh.on_air = [&](const AirRecord&) {
        const NodeStatus status = mesh.status(console);
        most_open = std::max<std::size_t>(most_open, status.queued + status.pending);
    };
    office.sign({.revoked = burnt});
    carry_records();
    mesh.run_for(60s);
    mesh.on_air = {};
    EXPECT_GT(mesh.status(console).delivered, before + burnt.size());
    EXPECT_EQ(most_open, 3);
}

TEST_F(SwapStory, AConsoleSignsOnlyForWhatItsOwnDiskHasStamped) {
    const LogIndex unknown = tell_gate();
    restart_empty(console);
    mesh.run_for(60s);
    const LogIndex own = tell_gate();
    revoke_and_swap();
    EXPECT_THAT(binding(gate), ElementsAre(own));
    EXPECT_FALSE(entry_at(gate, unknown).value().awaits_proof);
}

TEST_F(SwapStory, AConsoleSignsOnceForCommandsWhoseTicketsItHasForgotten) {
    for (std::size_t count = 0; count < 100; ++count) {
        const Mesh::Label label = queue_for_gate();
        ASSERT_TRUE(mesh.run_until([&] { return mesh.submitted().at(label).accepted_at.has_value(); }, 60s));
    }
    outlast_tickets();
    restart(console);
    const std::vector<LogIndex> before = binding(gate);
    revoke_and_swap();
    EXPECT_EQ(binding(gate), before);

    const LogIndex delivered = mesh.status(console).delivered;
    restart(console);
    EXPECT_EQ(mesh.status(console).delivered, delivered);
}

TEST_F(SwapStory, OpenBugAConsoleSignsForCommandsThatAnEarlierReleaseSent) {
    const LogIndex close = tell_gate();
    outlast_tickets();
    mesh.crash(console);
    ASSERT_EQ(mesh.host(console).disk().folder.records.erase("proof/own-runs"), 1U);
    mesh.boot(console);
    mesh.run_for(30s);
    revoke_and_swap();
    // known issue: swap-lacks-proof
    expect_open_bug([&] { EXPECT_THAT(binding(gate), ElementsAre(close)); });
}

TEST_F(SwapStory, OpenBugARetiredIdsNewGateNeedsNoWordFromItsSender) {
    const LogIndex close = tell_gate();
    mesh.crash(console);
    mesh.run_for(60s);
    office.retire({gate});
    carry_records();
    swap();
    mesh.run_for(60s);
    // known issue: swap-lacks-proof
    expect_open_bug([&] { EXPECT_THAT(binding(gate), ElementsAre(close)); });
}

TEST_F(SwapStory, OpenBugAConsoleThatHasSignedOffStillSigns) {
    const LogIndex close = tell_gate();
    mesh.call(console, [](Node& sender, Instant now) { sender.sign_off(now); });
    mesh.run_for(60s);
    revoke_and_swap();
    // known issue: swap-lacks-proof
    expect_open_bug([&] { EXPECT_THAT(binding(gate), ElementsAre(close)); });
}

class SeededSwapStory : public SwapStory, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(SeededSwapStory, EveryCommandBindsTheNewGateWhereverItWasAtTheSwap) {
    Random random{Seed{GetParam()}};
    const auto keep_commanding = [&] {
        constexpr std::array<std::size_t, 4> sizes{10, maced_bytes, maced_bytes, 400};
        for (int count = 0; count < 12; ++count) {
            queue_for_gate(sizes.at(random.next() % sizes.size()), node(1 + random.next() % 2));
            mesh.run_for(random.between(Duration{}, Duration{800ms}));
        }
    };
    for (int swaps = 0; swaps < 3; ++swaps) {
        keep_commanding();
        if (const std::uint64_t way = random.next() % 3; way > 0) {
            way == 1 ? office.sign({.revoked = {gate}}) : office.retire({gate});
            ASSERT_TRUE(office.hand_to(other_console));
            keep_commanding();
            carry_records();
        }
        swap();
        keep_commanding();
        if (random.next() % 2 == 0) {
            restart(random.next() % 2 == 0 ? console : gate);
        }
        mesh.run_for(60s);
        for (const LogIndex index : naming(gate)) {
            EXPECT_TRUE(entry_at(gate, index).value().authenticated) << index;
        }
        EXPECT_THAT(mesh.status(gate).alarms, Not(tells_of_unproven));
    }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededSwapStory, testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace emberline
