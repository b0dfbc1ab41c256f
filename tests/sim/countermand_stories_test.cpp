// A cut-off console takes an "open" and then an urgent "close". The "open" is later retried at another
// console.
#include "core/service/console/tagging.h"
#include "sim/zone_story.h"

namespace emberline {
namespace {

class CountermandStory : public ZoneStory {
protected:
    void cut_off_and_submit(Submission first) {
        mesh.cut(FaultKind::partition, {console});
        restart(console);
        first.first_try = true;
        mesh.submit(console, std::move(first));
        mesh.run_for(5s);
        mesh.submit(console, close);
        mesh.run_for(5s);
    }

    // Its client sends the "close" again, to the empty disk.
    void lose_disk_and_heal() {
        restart_empty(console);
        mesh.heal();
        ASSERT_TRUE(settle(mesh.submit(console, close)).accepted_at);
    }

    // How many commands the gate has then had to carry out.
    std::size_t acts_after_retry() {
        mesh.run_for(30s);
        mesh.submit(other_console, open);
        mesh.run_for(30s);
        return binding(gate).size();
    }

    Submission open{.payload = {'o'},
                    .retry_key = "9f1c2d3e-aaaa-4bbb-8ccc-000000000001",
                    .expiry = std::nullopt,
                    .targets = {gate}};
    Submission close{.payload = {'c'},
                     .retry_key = "9f1c2d3e-aaaa-4bbb-8ccc-000000000002",
                     .expiry = std::nullopt,
                     .urgent = true,
                     .targets = {gate}};
};

TEST_F(CountermandStory, TheUrgentEntryStopsTheRetry) {
    cut_off_and_submit(open);
    mesh.heal();
    EXPECT_EQ(acts_after_retry(), 1U);
}

// No surviving byte says that the console had it. Its first try might as well have been lost on its way
// there.
TEST_F(CountermandStory, ARetryIsNewOnceTheOnlyDiskThatKnewItIsLost) {
    cut_off_and_submit(open);
    lose_disk_and_heal();
    EXPECT_EQ(acts_after_retry(), 2U);
}

TEST_F(CountermandStory, AConditionStopsTheRetryEvenThen) {
    open.if_quiet_since = mesh.delivered_count(console);
    cut_off_and_submit(open);
    lose_disk_and_heal();
    EXPECT_EQ(acts_after_retry(), 1U);
}

// The rest of the mesh sees just what it would if the "open" had never reached that console.
TEST_F(CountermandStory, ARetryIsNewWhileTheOnlyConsoleThatKnewItIsCutOff) {
    cut_off_and_submit(open);
    ASSERT_TRUE(settle(mesh.submit(other_console, close)).accepted_at);
    EXPECT_EQ(acts_after_retry(), 2U);
}

TEST_F(CountermandStory, AConditionStopsThatRetryToo) {
    open.if_quiet_since = mesh.delivered_count(console);
    cut_off_and_submit(open);
    ASSERT_TRUE(settle(mesh.submit(other_console, close)).accepted_at);
    EXPECT_EQ(acts_after_retry(), 1U);
}

// It finds its "close" in the log, and names what that had cancelled in an entry of its own.
TEST_F(CountermandStory, TheConsoleStopsThatRetryOnceItIsBack) {
    cut_off_and_submit(open);
    ASSERT_TRUE(settle(mesh.submit(other_console, close)).accepted_at);
    mesh.heal();
    EXPECT_EQ(acts_after_retry(), 1U);
}

// The entry's least age does not prove that it is older than the retry.
TEST_F(CountermandStory, AQuickRetryAtAnEmptiedConsoleSparesANewerCommand) {
    close.first_try = true;
    const Mesh::Label first = mesh.submit(console, close);
    while (!mesh.submitted().at(first).accepted_at) {
        mesh.run_for(1ms);
    }
    mesh.crash(console);
    mesh.act(ActionKind::wipe_disk, console);
    mesh.boot(console);
    const Mesh::Label newer = mesh.submit(console, open);
    close.first_try = false;
    mesh.submit(console, close);
    mesh.run_for(60s);
    EXPECT_TRUE(mesh.submitted().at(newer).accepted_at);
}

TEST_F(CountermandStory, ItStopsTheRetryOfOneThatHadExpiredBeforeIt) {
    open.expiry = 2s;
    cut_off_and_submit(open);
    mesh.heal();
    EXPECT_EQ(acts_after_retry(), 1U);
}

// The two share no target by the roster that the cut-off console has.
class PassedCommandStory : public CountermandStory {
protected:
    void pass_during(std::vector<UnitLabel> change) {
        cut_off_and_submit(open);
        relabel(std::move(change));
    }

    // The console's own try expires, so that only the retry can follow the "close".
    void SetUp() override {
        CountermandStory::SetUp();
        open.expiry = 8s;
    }

    // As the gate, a bystander and the sender have it.
    void expect_retry_to_read(Verdict verdict) {
        heal_after_restart_of({});
        const CommandUpdate told = settle(mesh.submit(other_console, open)).progress;
        EXPECT_EQ(told.verdict.value_or(Verdict::applies), verdict);
        EXPECT_EQ(entry_at(gate, told.index.value()).value().verdict, verdict);
        EXPECT_EQ(entry_at(node(6), told.index.value()).value().verdict, verdict);
    }

    static void address_zone(Submission& command, std::string zone) {
        command.targets.clear();
        command.zone = std::move(zone);
    }
};

TEST_F(PassedCommandStory, ItsRetryIsOverriddenOnceItsTargetHasJoinedTheUrgentOnesZone) {
    address_zone(close, "north");
    pass_during({{gate, "spare", {"north"}}});
    expect_retry_to_read(Verdict::overridden);
    EXPECT_THAT(binding(gate), ElementsAre(2));
}

TEST_F(PassedCommandStory, EvenIfTheConsoleRestartsBeforeItSendsTheUrgentOne) {
    address_zone(close, "north");
    pass_during({{gate, "spare", {"north"}}});
    restart(console);
    expect_retry_to_read(Verdict::overridden);
}

TEST_F(PassedCommandStory, OrOnceTheUrgentOnesTargetHasJoinedItsZone) {
    address_zone(open, "north");
    pass_during({{gate, "spare", {"north"}}});
    expect_retry_to_read(Verdict::overridden);
}

TEST_F(PassedCommandStory, OrOnceAUnitThatHadTheUrgentOneByAFoundingZoneHasMovedToItsZone) {
    address_zone(open, "north");
    address_zone(close, "south");
    cut_off_and_submit(open);
    heal_after_restart_of({});
    relabel({{gate, "spare", {"north"}}});
    expect_retry_to_read(Verdict::overridden);
}

TEST_F(PassedCommandStory, OrOnceTheUrgentOnesTargetHasTakenTheNameThatItGives) {
    open.targets = {node(3)};
    open.by_name = true;
    open.names_typed = hash_of_names("east-gate");
    pass_during({{node(3), "", {"north"}}, {gate, "east-gate", {"south"}}});
    open.targets = {gate};
    expect_retry_to_read(Verdict::overridden);
}

TEST_F(PassedCommandStory, ItAppliesThoughItsZoneHasGainedAUnitThatTheUrgentOneNeverReached) {
    address_zone(open, "north");
    address_zone(close, "south");
    cut_off_and_submit(open);
    heal_after_restart_of({});
    relabel({{node(3), "renamed", {"north"}}, {node(6), "", {"north"}}});
    expect_retry_to_read(Verdict::applies);
}

TEST_F(PassedCommandStory, ItAppliesAfterAChangeThatLeavesThemApart) {
    address_zone(close, "north");
    pass_during({{gate, "west-gate", {"south"}}, {node(5), "", {"north"}}});
    expect_retry_to_read(Verdict::applies);
}

}  // namespace
}  // namespace emberline
