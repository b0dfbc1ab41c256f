// A cut-off console takes an "open" and then an urgent "close". The "open" is later retried at another
// console.
#include "core/service/console/tagging.h"
#include "sim/gate_story.h"
#include "sim/zone_story.h"

namespace emberline {
namespace {

class CountermandStory : public ZoneStory {
protected:
    void cut_off_and_submit() {
        mesh.cut(FaultKind::partition, {console});
        restart(console);
        given_open = give(mesh, 1, open);
        try_at(mesh, console, given_open);
        mesh.run_for(5s);
        given_close = give(mesh, 1, close);
        try_at(mesh, console, given_close);
        mesh.run_for(5s);
    }

    Mesh::Submitted retry(Given& given, NodeId at) { return settle(try_at(mesh, at, given)); }

    // Its client sends the "close" again, to the empty disk.
    void lose_disk_and_heal() {
        restart_empty(console);
        mesh.heal();
        ASSERT_TRUE(retry(given_close, console).accepted_at);
    }

    // How many commands the gate has then had to carry out.
    std::size_t acts_after_retry() {
        mesh.run_for(30s);
        try_at(mesh, other_console, given_open);
        mesh.run_for(30s);
        return binding(gate).size();
    }

    Submission open = to_gate("open", gate);
    Submission close = to_gate("close", gate, true);
    Given given_open;
    Given given_close;
};

TEST_F(CountermandStory, TheUrgentEntryStopsTheRetry) {
    cut_off_and_submit();
    mesh.heal();
    EXPECT_EQ(acts_after_retry(), 1U);
}

TEST_F(CountermandStory, TheRetryIsSupersededThoughTheOnlyDiskThatKnewItIsLost) {
    cut_off_and_submit();
    lose_disk_and_heal();
    EXPECT_EQ(acts_after_retry(), 1U);
}

TEST_F(CountermandStory, AConditionStopsTheRetryThoughItsFirstDiskIsLost) {
    open.if_quiet_since = mesh.delivered_count(console);
    cut_off_and_submit();
    lose_disk_and_heal();
    EXPECT_EQ(acts_after_retry(), 1U);
}

TEST_F(CountermandStory, TheRetryIsSupersededWhileTheOnlyConsoleThatKnewItIsCutOff) {
    cut_off_and_submit();
    ASSERT_TRUE(retry(given_close, other_console).accepted_at);
    EXPECT_EQ(acts_after_retry(), 1U);
}

TEST_F(CountermandStory, AConditionStopsTheRetryWhileItsFirstConsoleIsCutOff) {
    open.if_quiet_since = mesh.delivered_count(console);
    cut_off_and_submit();
    ASSERT_TRUE(retry(given_close, other_console).accepted_at);
    EXPECT_EQ(acts_after_retry(), 1U);
}

TEST_F(CountermandStory, NeitherTryOfTheOpenStandsOnceItsConsoleIsBack) {
    cut_off_and_submit();
    ASSERT_TRUE(retry(given_close, other_console).accepted_at);
    mesh.heal();
    EXPECT_EQ(acts_after_retry(), 1U);
}

TEST_F(CountermandStory, AQuickRetryAtAnEmptiedConsoleSparesANewerCommand) {
    given_close = give(mesh, 1, close);
    const Mesh::Label first = try_at(mesh, console, given_close);
    while (!mesh.submitted().at(first).accepted_at) {
        mesh.run_for(1ms);
    }
    mesh.crash(console);
    mesh.act(ActionKind::wipe_disk, console);
    mesh.boot(console);
    given_open = give(mesh, 1, open);
    try_at(mesh, console, given_open);
    try_at(mesh, console, given_close);
    mesh.run_for(60s);
    EXPECT_THAT(moves_of(mesh, gate), ElementsAre("close", "open"));
}

TEST_F(CountermandStory, TheRetryOfOneThatHadExpiredDoesNotFollow) {
    open.expiry = 2s;
    cut_off_and_submit();
    mesh.heal();
    EXPECT_EQ(acts_after_retry(), 1U);
}

// The two share no target by the roster that the cut-off console has.
class PassedCommandStory : public CountermandStory {
protected:
    void pass_during(std::vector<UnitLabel> change) {
        cut_off_and_submit();
        relabel(std::move(change));
    }

    // As the gate, a bystander and the sender have it. The console's own try is lost with its disk.
    void expect_retry_to_be_superseded_at(const std::vector<NodeId>& units) {
        restart_empty(console);
        heal_after_restart_of({});
        retry(given_close, console);
        before_retry();
        const CommandUpdate told = retry(given_open, other_console).progress;
        EXPECT_EQ(told.superseded_by.empty(), units.empty());
        EXPECT_EQ(entry_at(gate, told.index.value()).value().superseded_at, units);
        const Entry seen = entry_at(node(6), told.index.value()).value();
        EXPECT_TRUE(seen.superseded_at == units ||
                    seen.may_be_superseded);  // it lacks others' founding zones
    }

    static void address_zone(Submission& command, std::string zone) {
        command.targets.clear();
        command.zone = std::move(zone);
    }

    std::function<void()> before_retry = [] {};
};

TEST_F(PassedCommandStory, APassedCommandsRetryIsSupersededOnceItsTargetHasJoinedTheUrgentOnesZone) {
    address_zone(close, "north");
    pass_during({{gate, "spare", {"north"}}});
    expect_retry_to_be_superseded_at({gate});
    EXPECT_THAT(binding(gate), ElementsAre(2));
}

TEST_F(PassedCommandStory,
       APassedCommandsOwnTryIsSupersededThoughTheConsoleRestartsBeforeItSendsTheUrgentOne) {
    address_zone(close, "north");
    pass_during({{gate, "spare", {"north"}}});
    heal_after_restart_of({console});
    EXPECT_THAT(moves_of(mesh, gate), ElementsAre("close"));
}

TEST_F(PassedCommandStory, APassedCommandsRetryIsSupersededOnceTheUrgentOnesTargetHasJoinedItsZone) {
    address_zone(open, "north");
    pass_during({{gate, "spare", {"north"}}});
    expect_retry_to_be_superseded_at({gate});
}

TEST_F(PassedCommandStory, APassedCommandsRetryIsSupersededAtAUnitThatHadTheUrgentOneByAFoundingZone) {
    address_zone(open, "north");
    address_zone(close, "south");
    cut_off_and_submit();
    before_retry = [&] { relabel({{gate, "spare", {"north"}}}); };
    expect_retry_to_be_superseded_at({gate});
}

TEST_F(PassedCommandStory,
       APassedCommandsRetryIsSupersededOnceTheUrgentOnesTargetHasTakenTheNameThatItGives) {
    open.targets = {node(3)};
    open.by_name = true;
    open.names_typed = hash_of_names("east-gate");
    pass_during({{node(3), "", {"north"}}, {gate, "east-gate", {"south"}}});
    given_open.submission.targets = {gate};
    expect_retry_to_be_superseded_at({gate});
}

TEST_F(PassedCommandStory,
       APassedCommandsRetryStandsThoughItsZoneHasGainedAUnitThatTheUrgentOneNeverReached) {
    address_zone(open, "north");
    address_zone(close, "south");
    cut_off_and_submit();
    before_retry = [&] { relabel({{node(3), "renamed", {"north"}}, {node(6), "", {"north"}}}); };
    expect_retry_to_be_superseded_at({});
}

TEST_F(PassedCommandStory, APassedCommandsRetryStandsAfterAChangeThatLeavesThemApart) {
    address_zone(close, "north");
    pass_during({{gate, "west-gate", {"south"}}, {node(5), "", {"north"}}});
    expect_retry_to_be_superseded_at({});
}

}  // namespace
}  // namespace emberline
