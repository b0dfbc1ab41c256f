// Power that fails, and comes back in parts. The witness checks safety throughout.
#include <gmock/gmock.h>

#include "core/replica/order/mesh.h"

namespace emberline::order_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Two consoles, and nine voters.
class PowerCut {
public:
    static constexpr std::size_t post = 0;
    static constexpr std::size_t truck = 1;
    static constexpr std::size_t first_voter = 2;
    static constexpr std::size_t end = 11;

    PowerCut() {
        EXPECT_TRUE(mesh.run_until_admitted());
        mesh.run_for(5s);
    }

    void copy_disks() {
        copies.clear();
        for (std::size_t node = 0; node < end; ++node) {
            copies.push_back(mesh[node].disk);
        }
    }

    void switch_off(std::size_t first, std::size_t past) {
        for (std::size_t node = first; node < past; ++node) {
            mesh.crash(node);
        }
    }

    void switch_on(std::size_t first, std::size_t past) {
        for (std::size_t node = first; node < past; ++node) {
            mesh.boot(node);
        }
    }

    // The power fails just after a command was accepted, and no other disk than its console's has it.
    void lose_a_command_of(std::size_t console) {
        copy_disks();
        mesh.order(console).sign_on();
        ASSERT_TRUE(mesh.run_until_accepted(mesh.submit(console), 20s));
        mesh.run_for(1s);
        switch_off(0, end);
        for (std::size_t node = 0; node < end; ++node) {
            mesh[node].disk = node == console ? mesh[node].disk : copies[node];
        }
    }

    // Some of five voters come back with the disks that they had before a command, beside the four that never
    // heard of it, and two of those restart.
    void turn_coats(std::size_t count) {
        copy_disks();
        for (std::size_t node = 0; node < end; ++node) {
            mesh[node].side = node == post || (node >= first_voter && node < first_voter + 5) ? 1 : 0;
        }
        ASSERT_TRUE(mesh.run_until_accepted(mesh.submit(post), 30s));
        for (std::size_t voter = first_voter; voter < first_voter + count; ++voter) {
            mesh.crash(voter);
            mesh[voter].disk = copies[voter];
            mesh[voter].side = 0;
            mesh.boot(voter);
        }
        switch_off(end - 2, end);
        switch_on(end - 2, end);
        mesh.submit(truck);
    }

    void expect_no_loss() {
        for (std::size_t node = 0; node < end; ++node) {
            mesh[node].side = 0;
        }
        const Serial command = mesh.submit(post);
        EXPECT_TRUE(
            mesh.run_until(90s, [&] { return mesh.witness().is_logged(command) && mesh.is_caught_up(); }));
        EXPECT_TRUE(mesh.witness().has_logged_all_accepted());
        for (std::size_t node = 0; node < end; ++node) {
            EXPECT_THAT(mesh.status(node).alarms, IsEmpty()) << node;
        }
    }

    Mesh mesh{{.nodes = end, .consoles = 2, .founders = 9}, Seed{1}};
    std::vector<Disk> copies;
};

class OrderPowerCuts : public testing::Test, protected PowerCut {};

// Who has power in one spell, as a set of these groups: the other console, the voter that leads first, five
// more voters, two more, and the last.
constexpr std::array<std::size_t, 6> group_starts{1, 2, 3, 8, 10, 11};
constexpr unsigned everyone = 0b11111;

struct Spell {
    unsigned groups = 0;
    Duration length{};

    [[nodiscard]] bool has_quorum() const {
        return (groups | 0b00011U) == everyone || (groups | 0b10001U) == everyone;
    }
};

void play(PowerCut& cut, Spell spell) {
    for (std::size_t group = 0; group + 1 < group_starts.size(); ++group) {
        if ((spell.groups >> group & 1U) == 0) {
            cut.switch_off(group_starts[group], group_starts[group + 1]);
        } else if (!cut.mesh[group_starts[group]].host) {
            cut.switch_on(group_starts[group], group_starts[group + 1]);
        }
    }
    cut.mesh.run_for(spell.length);
}

// The console that alone remembers returns 9 s after the voters. No quorum has run for long before that.
TEST(OrderPowerSchedules, NoTwoSpellsOfPartialPowerLoseAnAcceptedCommand) {
    for (unsigned first = 1; first <= everyone; first += 2) {
        for (unsigned second = 0; second <= everyone; ++second) {
            const Spell before{first, Spell{first}.has_quorum() ? 8s : 30s};
            const Spell between{second, 30s};
            if (between.has_quorum()) {
                continue;
            }
            SCOPED_TRACE(testing::Message() << "groups " << first << ", then " << second);
            PowerCut cut;
            cut.lose_a_command_of(PowerCut::post);
            for (const Spell& spell : {before, between, Spell{everyone, 9s}}) {
                play(cut, spell);
            }
            cut.mesh.boot(PowerCut::post);
            cut.expect_no_loss();
        }
    }
}

TEST_F(OrderPowerCuts, ThePromisesOfDeadBootsDoNotUseUpTheWaitForAConsole) {
    lose_a_command_of(post);
    switch_on(truck, end);
    mesh.run_for(6s);
    switch_off(end - 3, end);
    mesh.run_for(90s);
    switch_on(end - 3, end);
    mesh.run_for(9s);
    mesh.boot(post);
    expect_no_loss();
}

TEST_F(OrderPowerCuts, ThePromisesOfVotersThatWereCutOffDoNotUseUpTheWaitForAConsole) {
    lose_a_command_of(post);
    switch_on(truck, end);
    mesh.run_for(6s);
    mesh[end - 1].side = mesh[end - 2].side = 1;
    mesh.run_for(90s);
    mesh[end - 1].side = mesh[end - 2].side = 0;
    mesh.run_for(9s);
    mesh.boot(post);
    expect_no_loss();
}

TEST_F(OrderPowerCuts, TheVotersWaitForAConsoleThatIsNoSourceOfTheViewThatTheyRemember) {
    mesh.order(truck).sign_off();
    mesh.run_for(5s);
    mesh.crash(post);
    lose_a_command_of(truck);
    mesh.boot(post);
    switch_on(first_voter, end);
    mesh.submit(post);
    mesh.run_for(9s);
    mesh.boot(truck);
    expect_no_loss();
}

TEST_F(OrderPowerCuts, TheVotersWaitAsLongForAConsoleThatWasAddedLater) {
    mesh.add_console_by_order(truck);
    ASSERT_TRUE(mesh.run_until_admitted());
    mesh.order(truck).sign_off();
    mesh.run_for(5s);
    mesh.crash(post);
    lose_a_command_of(truck);
    mesh.boot(post);
    switch_on(first_voter, end);
    mesh.submit(post);
    mesh.run_for(22s);
    mesh.boot(truck);
    expect_no_loss();
}

// So the wait cannot end early, even once every known console has spoken.
TEST_F(OrderPowerCuts, AConsoleThatNoVoterKnowsOfStillGetsTenSeconds) {
    mesh.order(truck).sign_off();
    mesh.run_for(5s);
    mesh.crash(post);
    lose_a_command_of(truck);
    for (std::size_t node = 0; node < end; ++node) {
        mesh[node].config.credentials.consoles.erase(Mesh::id(truck));
    }
    mesh.boot(post);
    switch_on(first_voter, end);
    const Serial command = mesh.submit(post);
    mesh.run_for(7s);
    EXPECT_FALSE(mesh.witness().is_logged(command));
    mesh.boot(truck);
    mesh.run_for(60s);
    EXPECT_TRUE(mesh.witness().is_logged(command));
    EXPECT_TRUE(mesh.witness().has_logged_all_accepted());
}

// They are blank in the view that they then learn of, so it takes an order to go on.
TEST_F(OrderPowerCuts, FoundersWhoseCardsLoseTheFoundingWaitAsLong) {
    lose_a_command_of(truck);
    for (std::size_t node = 0; node < end; ++node) {
        if (node != truck) {
            mesh[node].disk = {.records = order_founding_records(mesh[node].config)};
            mesh.boot(node);
        }
    }
    mesh.run_for(22s);
    mesh.boot(truck);
    mesh.run_for(60s);
    EXPECT_TRUE(mesh.is_caught_up());
    EXPECT_TRUE(mesh.witness().has_logged_all_accepted());
    EXPECT_EQ(mesh.status(first_voter).view, mesh.status(truck).view);
}

// With no source to stamp a plan, no console that the voters know of would remember it.
TEST_F(OrderPowerCuts, AConsoleThatWasJustAddedIsAdmittedOnceTheCardsHaveHadItsOrderForTenSeconds) {
    const Barred order{.added_consoles = {Mesh::id(truck)}};
    for (std::size_t node = 0; node < end; ++node) {
        mesh[node].config.credentials.consoles.erase(Mesh::id(truck));
        mesh.boot(node);
    }
    ASSERT_TRUE(mesh.run_until_admitted());
    mesh.order(truck).set_barred(order);
    mesh.order(post).sign_off();
    mesh.order(truck).sign_off();
    mesh.run_for(15s);
    mesh.crash(post);
    for (std::size_t voter = first_voter; voter < end; ++voter) {
        mesh.order(voter).set_barred(order);
    }
    mesh.order(truck).sign_on();
    const Serial first = mesh.submit(truck);
    EXPECT_FALSE(mesh.run_until_accepted(first, 10s));
    EXPECT_TRUE(mesh.run_until_accepted(first, 5s));

    mesh.order(truck).sign_off();
    mesh.run_for(15s);
    mesh.order(truck).sign_on();
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(truck), 8s));
}

// The other console stands for the first hop of many.
TEST_F(OrderPowerCuts, AForgottenViewIsAwaitedWhileItsCheckpointTravels) {
    mesh.order(truck).sign_off();
    mesh.run_for(5s);
    mesh.crash(post);
    lose_a_command_of(truck);
    mesh.boot(post);
    switch_on(first_voter, end);
    mesh.submit(post);
    for (std::size_t voter = first_voter; voter < end; ++voter) {
        mesh[voter].uptake.checkpoint = 0;
    }
    mesh.run_for(9s);
    mesh.boot(truck);
    mesh.run_for(70s);
    for (std::size_t voter = first_voter; voter < end; ++voter) {
        mesh[voter].uptake = {};
    }
    expect_no_loss();
}

TEST_F(OrderPowerCuts, AConsoleThatIsBackInTimeMayTakeLongToBeHeard) {
    lose_a_command_of(post);
    switch_on(truck, end);
    mesh.submit(truck);
    mesh.run_for(10s);
    mesh.boot(post);
    mesh[post].side = 1;
    mesh.run_for(14s);
    expect_no_loss();
}

TEST_F(OrderPowerCuts, WhileNoConsoleIsOnTheVotersWaitAMinute) {
    lose_a_command_of(truck);
    switch_on(first_voter, end);
    mesh.run_for(45s);
    mesh.boot(post);
    mesh.run_for(9s);
    mesh.boot(truck);
    expect_no_loss();
}

TEST_F(OrderPowerCuts, AConsoleThatStaysOffDoesNotBlockTheOther) {
    switch_off(0, end);
    mesh.boot(post);
    switch_on(first_voter, end);
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(post), 30s));
}

TEST_F(OrderPowerCuts, ThreeOldDisksForkNothingHoweverManyOthersRestart) {
    turn_coats(3);
    mesh.run_for(60s);
    expect_no_loss();
}

TEST_F(OrderPowerCuts, OnlyBootsThatStillRunAreCountedAndSeated) {
    switch_off(0, end);
    switch_on(0, first_voter + 4);
    mesh.run_for(20s);
    switch_off(first_voter + 1, first_voter + 4);
    switch_on(first_voter + 4, end - 1);
    mesh.run_for(25s);
    switch_on(first_voter + 1, first_voter + 4);
    for (std::size_t voter = first_voter; voter < end - 1; ++voter) {
        ASSERT_TRUE(mesh.run_until(60s, [&] { return mesh.status(voter).view > 1; }));
        EXPECT_TRUE(mesh.status(voter).voter) << voter;
    }
}

TEST_F(OrderPowerCuts, AVoterThatNeverCameBackIsNotCountedAsSpare) {
    switch_off(0, end);
    switch_on(0, end - 1);
    ASSERT_TRUE(mesh.run_until_admitted());
    EXPECT_THAT(mesh.status(post).voters_lost, ElementsAre(Mesh::id(end - 1)));
    EXPECT_EQ(mesh.status(post).voters_to_spare, 3);
}

// The idle console testifies below the proposal's cut, so only the proposal's own ends show that it can be
// filled. A new decision would revive the void command, at the index where the relay has the later one.
TEST(OrderSavedProposal, IsRepeatedThoughAnIdleConsoleTestifiesBelowItsCut) {
    constexpr std::size_t dropped = 0;
    constexpr std::size_t busy = 1;
    constexpr std::size_t idle = 2;
    constexpr std::size_t relay = 3;
    constexpr std::size_t first_voter = 4;
    Mesh mesh{{.nodes = first_voter + 9, .consoles = 3, .founders = 9}, Seed{1}};
    ASSERT_TRUE(mesh.run_until_admitted());
    mesh.run_for(5s);
    const ViewNumber view = mesh.status(relay).view;
    std::map<std::size_t, Disk> old_cards;
    for (std::size_t voter = first_voter; voter < mesh.size(); ++voter) {
        old_cards[voter] = mesh[voter].disk;
    }

    const Serial voided = mesh.submit(dropped);
    mesh.work(dropped);
    mesh.crash(dropped);
    ASSERT_TRUE(mesh[dropped].disk.state.queue.at(0).id);
    mesh.run_for(1s);
    const Serial kept = mesh.submit(busy);
    ASSERT_TRUE(mesh.run_until(9s, [&] {
        for (const std::size_t console : {busy, idle}) {
            mesh[console].deaf = mesh[console].disk.records.contains("order/proposal");
        }
        return !mesh[relay].disk.state.log.empty();
    }));
    ASSERT_THAT(mesh[relay].disk.state.log, ElementsAre(kept));
    ASSERT_EQ(mesh.status(relay).view, view + 1);
    ASSERT_EQ(mesh.status(busy).view, view);
    ASSERT_EQ(mesh.status(idle).view, view);

    for (std::size_t node = 0; node < mesh.size(); ++node) {
        mesh.crash(node);
    }
    for (const auto& [voter, card] : old_cards) {
        mesh[voter].disk = card;
        mesh.boot(voter);
    }
    mesh.run_for(5s);  // their promises now outrank the proposal
    for (const std::size_t console : {dropped, busy, idle}) {
        mesh[console].deaf = false;
        mesh.boot(console);
    }
    ASSERT_TRUE(mesh.run_until_accepted(voided, 90s));  // stamped again

    mesh.boot(relay);
    EXPECT_TRUE(mesh.run_until(30s, [&] { return mesh.is_caught_up(); }));
    for (std::size_t node = 0; node < mesh.size(); ++node) {
        EXPECT_THAT(mesh[node].host->state().log, ElementsAre(kept, voided)) << node;
        EXPECT_THAT(mesh.status(node).alarms, IsEmpty()) << node;
    }
}

// The rest mark where the fault model ends. tests/sim has the alarms that follow, at whole nodes.

// All that know of the command are silent or have older disks, so the rest cannot tell that it ever existed.
TEST_F(OrderPowerCuts, PastTheLimitFourOldDisksForkTheLog) {
    turn_coats(4);
    EXPECT_THROW(mesh.run_for(60s), Violation);
}

// To the voters this is AConsoleThatStaysOffDoesNotBlockTheOther.
TEST_F(OrderPowerCuts, PastTheLimitACommandIsLostIfEveryCardForgetsItAndItsConsoleIsLate) {
    lose_a_command_of(truck);
    mesh.boot(post);
    switch_on(first_voter, end);
    mesh.submit(post);
    EXPECT_THROW(mesh.run_for(60s), Violation);
}

// The cards have lost over 10 s, with the order that added it. Its return is in time, but it takes long to be
// heard.
TEST_F(OrderPowerCuts, PastTheLimitAConsoleThatNoVoterKnowsOfGetsOnlyTheShortWait) {
    mesh.order(truck).sign_off();
    mesh.run_for(5s);
    mesh.crash(post);
    lose_a_command_of(truck);
    for (std::size_t node = 0; node < end; ++node) {
        mesh[node].config.credentials.consoles.erase(Mesh::id(truck));
    }
    mesh.boot(post);
    switch_on(first_voter, end);
    mesh.submit(post);
    EXPECT_THROW(mesh.run_for(22s), Violation);
}

// The voters take the copy for the console itself, back with a new card.
TEST_F(OrderPowerCuts, PastTheLimitASecondCopyOfAConsoleShortensTheWaitForIt) {
    lose_a_command_of(truck);
    mesh.boot(post);
    switch_on(first_voter, end);
    mesh.add_twin(truck, {});
    mesh.submit(post);
    EXPECT_THROW(mesh.run_for(22s), Violation);
}

// Each founder's entry was copied before its first use. The copies cannot tell this from the first founding.
TEST(OrderFounding, PastTheLimitFoundersEntriesThatAreUsedTwiceFoundASecondOrder) {
    Mesh mesh{{.nodes = 3, .consoles = 1, .founders = 3}, Seed{1}};
    ASSERT_TRUE(mesh.run_until_accepted(mesh.submit(0), 30s));
    for (std::size_t node = 0; node < mesh.size(); ++node) {
        mesh.crash(node);
        mesh[node].disk = {.records = order_founding_records(mesh[node].config)};
        mesh.boot(node);
    }
    EXPECT_THROW(mesh.run_for(60s), Violation);
}

}  // namespace
}  // namespace emberline::order_test
