// A mesh has lost its quorum, and the authority orders it to go on.
#include <fmt/core.h>

#include "core/replica/order_status.h"
#include "scenario/provisioning.h"
#include "sim/simulated_register.h"
#include "sim/stories.h"

namespace emberline {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

// Commands flow until the voters are struck, at 10 s.
class GoOnStory : public testing::Test {
protected:
    static Scenario busy_field() {
        Scenario scenario = field(yard_of(24), 2);
        add_load(scenario, nodes(1, 2), 5, 0s, 10s);
        return scenario;
    }

    void SetUp() override {
        mesh.run_for(10s - mesh.now());
        voters = mesh.status(node(1)).voters;
        view = mesh.status(node(1)).view;
    }

    std::vector<NodeId> destroy(std::size_t count) {
        std::vector<NodeId> gone(voters.begin(), voters.begin() + static_cast<std::ptrdiff_t>(count));
        std::ranges::for_each(gone, [&](NodeId voter) { mesh.crash(voter); });
        return gone;
    }

    void empty(NodeId one) {
        mesh.crash(one);
        mesh.act(ActionKind::wipe_disk, one);
    }

    NodeId plain_relay() {
        NodeId relay = mesh.running().back();
        while (std::ranges::count(voters, relay) > 0) {
            relay = node(static_cast<std::size_t>(relay) - 1);
        }
        return relay;
    }

    void cut_power() {
        const std::vector<NodeId> running = mesh.running();
        std::ranges::for_each(running, [&](NodeId one) { mesh.crash(one); });
        std::ranges::for_each(running, [&](NodeId one) { mesh.boot(one); });
    }

    bool stands_still() {
        const Mesh::Label probe = mesh.submit(node(1), fmt::format("probe at {}", mesh.now().count()));
        mesh.run_for(90s);
        return !mesh.submitted().at(probe).accepted_at && mesh.status(node(1)).view == view;
    }

    // As `emberline go-on` does, it signs again if the survivors first had to finish a plan that seats the
    // gone.
    void go_on(NodeId at, const std::vector<NodeId>& gone, std::optional<std::size_t> answering = {}) {
        for (int orders = 0; orders < 2; ++orders) {
            const NodeStatus before = mesh.status(at);
            if (std::ranges::find_first_of(before.voters, gone) != before.voters.end()) {
                ASSERT_TRUE(office.go_on(at, gone, answering));
                ASSERT_TRUE(mesh.run_until([&] { return mesh.status(at).view > before.view; }, 60s));
            }
        }
    }

    HistoryName history_of(NodeId one) { return mesh.status(one).history.own.name; }

    void expect_whole_again() {
        EXPECT_TRUE(makes_progress(mesh, 90s));
        mesh.run_for(30s);
        EXPECT_THAT(mesh.status(node(1)).voters, SizeIs(voters_max));
        EXPECT_THAT(mesh.status(node(1)).voters, testing::IsSubsetOf(mesh.running()));
    }

    const Scenario scenario = busy_field();
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    std::vector<NodeId> voters;
    ViewNumber view = 0;
};

TEST_F(GoOnStory, AfterAPowerCutThatThreeVotersDoNotSurvive) {
    const std::vector<NodeId> gone = destroy(3);
    cut_power();
    ASSERT_TRUE(stands_still());
    go_on(node(1), gone);
    expect_whole_again();
    EXPECT_EQ(history_of(node(1)), 0U);
}

TEST_F(GoOnStory, WithTwoVotersLeft) {
    const std::vector<NodeId> gone = destroy(7);
    ASSERT_TRUE(stands_still());
    go_on(node(2), gone);
    expect_whole_again();
}

TEST_F(GoOnStory, ANodeThatRestartsOnTheWayRefusesItsRecordAndTakesTheNext) {
    const std::vector<NodeId> gone = destroy(voters_max);
    ASSERT_TRUE(stands_still());
    const NodeId first = mesh.running().back();
    office.order_to_go_on(first, gone);
    mesh.run_for(2s);
    const History for_last_boot = office.sign_history(first, mesh.running().size());
    mesh.crash(first);
    mesh.boot(first);
    EXPECT_FALSE(office.begin(for_last_boot));
    go_on(first, gone);
    expect_whole_again();
}

TEST_F(GoOnStory, ANodeWhoseLogHasMovedRefusesItsRecord) {
    const History stale = office.sign_history(node(1), 24);
    ASSERT_TRUE(makes_progress(mesh));
    EXPECT_FALSE(office.begin(stale));
    EXPECT_TRUE(makes_progress(mesh));
}

TEST_F(GoOnStory, OnlyOnceEveryOtherVoterAnswersAndASecondOrderMayNameMore) {
    const std::vector<NodeId> gone = destroy(4);
    cut_power();
    office.order_to_go_on(node(1), {gone.begin(), gone.end() - 1});
    ASSERT_TRUE(stands_still());
    go_on(node(1), gone);
    expect_whole_again();
}

TEST_F(GoOnStory, VotersThatWereOnlyHiddenComeBackToOneLog) {
    const std::vector<NodeId> hidden(voters.begin(), voters.begin() + 4);
    mesh.cut(FaultKind::partition, hidden);
    cut_power();
    ASSERT_TRUE(stands_still());
    go_on(node(1), hidden);
    mesh.heal();
    expect_whole_again();
}

// The rest of the field was cut off while the consoles and the gone made a command final.
TEST_F(GoOnStory, ACommandThatOnlyTheGoneHeldKeepsItsPlace) {
    mesh.run_for(20s);
    voters = mesh.status(node(1)).voters;
    std::vector<NodeId> apart(voters.begin(), voters.begin() + 7);
    apart.insert(apart.end(), {node(1), node(2)});
    mesh.cut(FaultKind::partition, apart);
    const Mesh::Label last = mesh.submit(node(2), "close");
    ASSERT_TRUE(mesh.run_until([&] { return mesh.submitted().at(last).accepted_at.has_value(); }, 10s));
    const std::vector<NodeId> gone = destroy(7);
    office.order_to_go_on(voters.back(), gone);
    mesh.run_for(7s);
    mesh.heal();
    mesh.run_for(13s);
    ASSERT_TRUE(office.begin(office.sign_history(voters.back(), mesh.running().size())));
    expect_whole_again();
}

TEST_F(GoOnStory, TheStatusGivesTheSerialThatACorrectedOrderMustPass) {
    const std::vector<NodeId> gone = destroy(6);
    office.order_to_go_on(node(1), {gone.begin(), gone.end() - 1});
    office.order_to_go_on(node(1), {gone.begin(), gone.end() - 2});
    mesh.run_for(10s);
    EXPECT_EQ(mesh.status(node(2)).go_on_serial, 2U);
}

// To the survivors, that console might as well have sent nothing.
TEST_F(GoOnStory, AConsoleWhoseCommandOnlyTheGoneKnewHaltsOnItsReturn) {
    std::vector<NodeId> apart(voters.begin(), voters.begin() + 5);
    apart.push_back(node(2));
    mesh.run_for(5s);
    mesh.cut(FaultKind::partition, apart);
    const LogIndex kept = mesh.delivered_count(node(1));
    const Mesh::Label last = mesh.submit(node(2), "close");
    ASSERT_TRUE(mesh.run_until([&] { return mesh.submitted().at(last).accepted_at.has_value(); }, 60s));
    mesh.run_for(2s);
    const std::vector<NodeId> gone = destroy(5);
    mesh.crash(node(2));
    mesh.heal();
    mesh.submit(node(1), "open");
    mesh.host(node(1)).agreement().give_up_after(kept);
    go_on(node(1), gone);
    mesh.run_for(70s);
    ASSERT_GT(mesh.delivered_count(node(1)), kept);

    mesh.boot(node(2));
    mesh.run_for(60s);
    EXPECT_THAT(mesh.status(node(2)).alarms, ElementsAre(HasSubstr("lacks this unit's entries")));
    const Mesh::Label refused = mesh.submit(node(2), "stop");
    const Mesh::Label sound = mesh.submit(node(1), "stop");
    mesh.run_for(30s);
    EXPECT_FALSE(mesh.submitted().at(refused).accepted_at);
    EXPECT_TRUE(mesh.submitted().at(sound).accepted_at);
}

// From this side, the hidden are no different from the destroyed of WithTwoVotersLeft.
TEST_F(GoOnStory, WithoutAMajorityThatRunsElsewhereTheSmallerSideHaltsWhenTheyMeet) {
    std::vector<NodeId> hidden(voters.begin(), voters.begin() + 5);
    std::vector<NodeId> apart = hidden;
    apart.push_back(node(2));
    mesh.run_for(5s);
    mesh.cut(FaultKind::partition, apart);
    const LogIndex kept = mesh.delivered_count(node(1));
    mesh.submit(node(2), "close");
    mesh.submit(node(1), "open");
    mesh.run_for(20s);
    mesh.host(node(1)).agreement().give_up_after(kept);
    go_on(node(1), hidden, 24 - apart.size());
    mesh.run_for(70s);
    ASSERT_GT(std::min(mesh.delivered_count(node(1)), mesh.delivered_count(node(2))), kept);

    mesh.heal();
    mesh.run_for(2min);
    for (const NodeId one : mesh.nodes()) {
        EXPECT_EQ(mesh.status(one).halted, std::ranges::count(apart, one) > 0) << mesh.status(one).summary;
    }
    EXPECT_EQ(mesh.submitted().at(mesh.submit(node(2), "stop")).refusal, Refusal::halted);
    const Mesh::Label sound = mesh.submit(node(1), "stop");
    EXPECT_TRUE(mesh.run_until([&] { return mesh.submitted().at(sound).accepted_at.has_value(); }, 10s));
}

// Two relays are cut off, and the voters run on without them.
class NeedlessGoOn : public GoOnStory {
protected:
    void SetUp() override {
        GoOnStory::SetUp();
        apart = nodes(3, 24);
        std::erase_if(apart, [&](NodeId one) { return std::ranges::count(voters, one) > 0; });
        apart.resize(2);
        mesh.run_for(5s);
        mesh.cut(FaultKind::partition, apart);
    }

    void restart_a_console() {
        mesh.crash(node(2));
        mesh.run_for(30s);
        mesh.boot(node(2));
        mesh.run_for(30s);
    }

    void expect_all_in_the_mesh() {
        for (const NodeId one : mesh.running()) {
            const NodeStatus status = mesh.status(one);
            ASSERT_EQ(history_of(one), 0U) << status.summary;
            ASSERT_TRUE(status.caught_up && !status.pause && !status.halted) << status.summary;
            ASSERT_THAT(status.alarms, IsEmpty());
        }
    }

    void go_on_apart() {
        go_on(apart.front(), voters, apart.size());
        const auto has_followed = [&](NodeId one) { return !mesh.host(one).is_up() || history_of(one) != 0; };
        ASSERT_TRUE(mesh.run_until([&] { return std::ranges::all_of(apart, has_followed); }, 2min));
    }

    void go_on_and_change_the_key(const UnitChange& change) {
        go_on_apart();
        office.sign(change);
        ASSERT_TRUE(office.hand_to(node(1)));
        ASSERT_TRUE(mesh.run_until([&] { return office.has_taken_effect(node(1)); }, 60s));
        mesh.run_for(5s);
        mesh.heal();
    }

    void expect_emptying_to_mend_it() {
        std::ranges::for_each(apart, [&](NodeId one) { empty(one); });
        std::ranges::for_each(apart, [&](NodeId one) { mesh.boot(one); });
        EXPECT_TRUE(makes_progress(mesh, 120s));
        mesh.run_for(5min);
        for (const NodeId one : mesh.running()) {
            EXPECT_THAT(mesh.status(one).alarms, IsEmpty());
        }
    }

    std::vector<NodeId> apart;
};

TEST_F(NeedlessGoOn, TheRelaysComeBackAndTheMeshRunsOn) {
    for (int change = 0; change < 3; ++change) {
        restart_a_console();
    }
    go_on_apart();
    mesh.submit(node(1), "close");
    mesh.run_for(20s);
    mesh.heal();
    const auto has_mesh_paused = [&] { return mesh.status(node(1)).pause.has_value(); };
    EXPECT_FALSE(mesh.run_until(has_mesh_paused, 3min));
    for (int look = 0; look < 30; ++look) {
        expect_all_in_the_mesh();
        mesh.run_for(20s);
    }
    EXPECT_TRUE(makes_progress(mesh, 30s));
}

TEST_F(NeedlessGoOn, TheRelaysComeBackThoughTheWorkingSideHasChangedItsKey) {
    go_on_and_change_the_key({.new_key = true});
    mesh.run_for(3min);
    expect_all_in_the_mesh();
    EXPECT_TRUE(makes_progress(mesh, 30s));
}

TEST_F(NeedlessGoOn, RelaysThatWereRevokedForItRaiseNoAlarmInTheMesh) {
    go_on_and_change_the_key({.revoked = apart});
    for (int look = 0; look < 5; ++look) {
        mesh.run_for(1min);
        ASSERT_THAT(mesh.status(node(1)).alarms, IsEmpty());
    }
}

TEST_F(NeedlessGoOn, TheMeshStillEndsTheViewThatTheOrderEndedElsewhere) {
    mesh.crash(apart.back());
    go_on_apart();
    mesh.submit(node(1), "close");
    mesh.run_for(10s);
    mesh.heal();
    mesh.run_for(60s);
    ASSERT_EQ(mesh.status(node(1)).view, view);
    restart_a_console();
    const Mesh::Label command = mesh.submit(node(2), "open");
    EXPECT_TRUE(mesh.run_until([&] { return mesh.submitted().at(command).accepted_at.has_value(); }, 30s));
    expect_emptying_to_mend_it();
}

TEST_F(GoOnStory, OfOrdersAtBothSidesOfACutTheLargerSidesStandsWhicheverIsLater) {
    mesh.run_for(5s);
    destroy(voters_max);
    const NodeId relay = mesh.running().back();
    mesh.cut(FaultKind::partition, {relay});
    go_on(node(1), voters, mesh.running().size() - 1);
    go_on(relay, voters, 1);
    mesh.heal();
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(relay).halted; }, 60s));
    mesh.crash(relay);
    expect_whole_again();
}

class TwoStandIns : public GoOnStory, public testing::WithParamInterface<int> {};

TEST_P(TwoStandIns, OrdersThatAreSecondsApartMakeOneHistory) {
    destroy(voters_max);
    mesh.submit(node(1), "close");
    mesh.run_for(60s);
    const std::vector<NodeId> left = mesh.running();
    office.order_to_go_on(left.back(), voters);
    mesh.run_for(20s);
    const History first = office.sign_history(left.back(), left.size());
    const History second = office.sign_history(left.at(2), left.size());
    ASSERT_TRUE(office.begin(first));
    mesh.run_for(GetParam() * 1s);
    office.begin(second);
    expect_whole_again();
    EXPECT_EQ(find_breach(mesh, left), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(GoOnStory, TwoStandIns, testing::Range(0, 15, 2));

TEST_F(GoOnStory, AnEmptiedUnitDeliversWithEveryConsoleOff) {
    mesh.run_for(5s);
    const LogIndex entries = mesh.delivered_count(node(1));
    mesh.crash(node(1));
    mesh.crash(node(2));
    for (const NodeId relay : {node(23), node(24)}) {
        empty(relay);
        mesh.boot(relay);
        EXPECT_TRUE(mesh.run_until([&] { return mesh.delivered_count(relay) == entries; }, 60s));
        mesh.run_for(5min);
    }
}

// Five voters and console 2 accept commands that nobody else hears of, and are lost. The rest go on.
class GivenUpHistory : public GoOnStory {
protected:
    void SetUp() override {
        GoOnStory::SetUp();
        mesh.run_for(5s);
        const LogIndex kept = mesh.delivered_count(node(1));
        before_the_cut();
        std::vector<NodeId> apart(voters.begin(), voters.begin() + 5);
        apart.push_back(node(2));
        mesh.cut(FaultKind::partition, apart);
        for (std::uint8_t command = 0; command < 20; ++command) {
            mesh.submit(node(2), {.payload = {command}, .targets = {voters[0]}});
        }
        ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(voters[0]) == kept + 20; }, 90s));
        while_apart();
        lost = destroy(5);
        mesh.crash(node(2));
        mesh.heal();
        mesh.host(node(1)).agreement().give_up_after(kept);
        // The register may have been lost too.
        ASSERT_TRUE(SimulatedRegister(scenario, mesh).go_on(node(1), lost));
        ASSERT_TRUE(makes_progress(mesh, 90s));
    }

    virtual void before_the_cut() {}
    virtual void while_apart() {}

    // It starts beside a lost unit, and neither hears the mesh.
    void mislead(NodeId emptied) {
        mesh.cut(FaultKind::partition, {lost[0], emptied});
        mesh.boot(lost[0]);
        empty(emptied);
        mesh.boot(emptied);
    }

    void expect_in_the_mesh(NodeId emptied) {
        std::vector<NodeId> sound = mesh.running();
        std::erase(sound, lost[0]);
        mesh.run_for(90s);
        EXPECT_EQ(mesh.status(emptied).view, mesh.status(node(1)).view);
        EXPECT_EQ(demand_progress(mesh, sound, 90s, {}), std::nullopt);
        for (const NodeId one : sound) {
            EXPECT_THAT(mesh.status(one).alarms,
                        testing::AnyOf(IsEmpty(), ElementsAre(HasSubstr("Units in range have halted"))));
        }
        EXPECT_TRUE(mesh.status(lost[0]).halted);
        EXPECT_THAT(mesh.status(lost[0]).alarms, ElementsAre(HasSubstr("lacks this unit's entries")));
    }

    // It gets the index of the last command that was given up, which had the same target.
    void send_to_the_lost_unit() {
        while (mesh.delivered_count(node(1)) + 1 < mesh.delivered_count(lost[0])) {
            EXPECT_TRUE(makes_progress(mesh));
        }
        mesh.submit(node(1), {.payload = {'c'}, .targets = {lost[0]}});
        mesh.run_for(10s);
        EXPECT_EQ(mesh.delivered_count(node(1)), mesh.delivered_count(lost[0]));
    }

    ReceiptState receipt_at_the_sender() {
        ReceiptState state{};
        mesh.call(node(1), [&](Node& console, Instant) {
            for (const CommandReport& command : console.commands(1000)) {
                state = command.progress.receipts.empty() ? state : command.progress.receipts[0].state;
            }
        });
        return state;
    }

    ReceiptState receipt_in_a_census() {
        mesh.call(node(1), [](Node& console, Instant now) { console.want_census(now, true); });
        mesh.run_for(60s);
        ReceiptState state{};
        mesh.call(node(1), [&](Node& console, Instant now) {
            state = console.unit(now, lost[0]).last_command.value().receipt;
        });
        return state;
    }

    std::vector<NodeId> lost;
};

TEST_F(GivenUpHistory, ALostUnitsReceiptsDoNotPassForThoseOfANewCommand) {
    send_to_the_lost_unit();
    mesh.boot(lost[0]);
    mesh.run_for(3min);
    EXPECT_EQ(receipt_at_the_sender(), ReceiptState::unknown);
    EXPECT_EQ(receipt_in_a_census(), ReceiptState::unknown);

    empty(lost[0]);
    mesh.boot(lost[0]);
    EXPECT_TRUE(mesh.run_until([&] { return receipt_at_the_sender() == ReceiptState::delivered; }, 5min));
}

TEST_F(GivenUpHistory, FloodedReceiptsOfTheNewHistoryCount) {
    const NodeId gate = mesh.running().back();
    mesh.submit(node(1), {.payload = {'c'}, .targets = {gate}});
    ASSERT_TRUE(mesh.run_until([&] { return receipt_at_the_sender() == ReceiptState::delivered; }, 60s));
    mesh.call(gate, [](Node& target, Instant now) {
        target.report_outcome(now, target.status(now).delivered, Outcome::failed, "jammed");
    });
    mesh.run_for(10s);
    mesh.call(mesh.running().at(1), [&](Node& other, Instant now) {
        EXPECT_EQ(other.unit(now, gate).last_command.value().reason, "jammed");
    });
}

TEST_F(GivenUpHistory, AnEmptiedUnitDeliversNoneOfItAndLeavesItForTheMeshs) {
    mislead(lost[1]);
    mesh.run_for(3min);
    ASSERT_EQ(mesh.status(lost[1]).tip, mesh.status(lost[0]).tip);
    EXPECT_EQ(mesh.delivered_count(lost[1]), 0U);
    mesh.heal();
    expect_in_the_mesh(lost[1]);
}

TEST_F(GivenUpHistory, AnEmptiedUnitLeavesItThoughItRestartsMeanwhile) {
    mislead(lost[1]);
    mesh.run_for(60s);
    ASSERT_EQ(mesh.status(lost[1]).tip, mesh.status(lost[0]).tip);
    mesh.crash(lost[1]);
    mesh.boot(lost[1]);
    mesh.run_for(60s);
    mesh.heal();
    expect_in_the_mesh(lost[1]);
}

DRAWN_STORY(GivenUpRefill, AnEmptiedUnitLeavesItForTheMeshsWhenItIsHalfDone) {
    struct Story : GivenUpHistory {
        void TestBody() override {
            ASSERT_NO_FATAL_FAILURE(SetUp());
            mislead(lost[1]);
            ASSERT_TRUE(mesh.run_until([&] { return mesh.status(lost[1]).entries_refilled > 0; }, 60s));
            need_scene(mesh.status(lost[1]).entries_missing > 0, "the refill is under way");
            mesh.heal();
            expect_in_the_mesh(lost[1]);
        }
    };
    Story{}.TestBody();
}

TEST_F(GivenUpHistory, AnEmptiedUnitThatStartsAtThePresentLeavesIt) {
    mislead(lost[1]);
    mesh.call(lost[1], [](Node& relay, Instant now) { relay.start_at_present(now); });
    mesh.run_for(60s);
    ASSERT_EQ(mesh.status(lost[1]).tip, mesh.status(lost[0]).tip);
    ASSERT_EQ(mesh.status(lost[1]).entries_refilled + mesh.status(lost[1]).entries_missing, 0U);
    // A reader that began past the lost unit's tip would miss the mesh's next commands.
    EXPECT_EQ(mesh.status(lost[1]).first_index, 1U);
    EXPECT_EQ(mesh.status(lost[1]).delivered, 0U);
    mesh.heal();
    expect_in_the_mesh(lost[1]);
    EXPECT_GT(mesh.status(lost[1]).first_index, 1U);
}

TEST_F(GivenUpHistory, AnEmptiedConsoleLeavesIt) {
    mislead(node(2));
    mesh.run_for(60s);
    ASSERT_EQ(mesh.status(node(2)).tip, mesh.status(lost[0]).tip);
    mesh.heal();
    const Mesh::Label command = mesh.submit(node(2), "open");
    ASSERT_TRUE(mesh.run_until([&] { return mesh.submitted().at(command).accepted_at.has_value(); }, 90s));
    mesh.run_for(30s);
    EXPECT_EQ(mesh.delivered(node(2)), mesh.delivered(node(1)));
}

TEST_F(GivenUpHistory, AUnitWhoseRecordsWereDamagedLeavesIt) {
    const NodeId damaged = lost[1];
    mesh.cut(FaultKind::partition, {lost[0], damaged});
    mesh.boot(lost[0]);
    mesh.host(damaged).disk().folder.damaged = true;
    for (int boots = 0; boots < 2; ++boots) {
        mesh.crash(damaged);
        mesh.boot(damaged);
        mesh.run_for(60s);
        ASSERT_EQ(mesh.status(damaged).tip, mesh.status(lost[0]).tip);
        EXPECT_EQ(mesh.status(damaged).delivered, 0U);
    }
    mesh.heal();
    expect_in_the_mesh(damaged);
}

TEST_F(GivenUpHistory, ALostUnitWhoseRecordsWereDamagedBringsNoOutcomeIntoTheMesh) {
    mesh.cut(FaultKind::partition, {lost[0]});
    mesh.boot(lost[0]);
    mesh.call(lost[0], [](Node& gate, Instant now) {
        ASSERT_TRUE(gate.report_outcome(now, gate.status(now).delivered, Outcome::done));
    });
    mesh.run_for(5s);
    mesh.crash(lost[0]);
    mesh.heal();
    send_to_the_lost_unit();
    mesh.host(lost[0]).disk().folder.damaged = true;
    mesh.boot(lost[0]);
    mesh.run_for(3min);
    EXPECT_EQ(receipt_at_the_sender(), ReceiptState::delivered);
}

// The lost side has revoked a relay, and changed its key.
class GivenUpRevocation : public GivenUpHistory {
protected:
    void while_apart() override {
        office.sign({.revoked = {voters[4]}});
        ASSERT_TRUE(office.hand_to(node(2)));
        ASSERT_TRUE(
            mesh.run_until([&] { return mesh.status(voters[0]).revocation.next_key.has_value(); }, 90s));
        // The checker is about to forget these entries, so the unit that comes back must not have one left to
        // hand over.
        ASSERT_TRUE(mesh.run_until(
            [&] { return mesh.delivered_count(voters[0]) == mesh.status(voters[0]).tip.index; }, 1s));
    }

    std::size_t orders_in_the_log() {
        std::size_t orders = 0;
        mesh.call(node(1), [&](Node& console, Instant now) {
            for (LogIndex index = 1; index <= console.status(now).delivered; ++index) {
                orders += read_order_as<UnitRecord>(console.entry(index).value().payload) ? 1 : 0;
            }
        });
        return orders;
    }
};

TEST_F(GivenUpRevocation, ARevocationIsInForceOnlyOnceItIsInTheLogAgain) {
    mesh.boot(lost[0]);
    mesh.run_for(1min);
    ASSERT_TRUE(office.hand_to(node(1)));
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(1)).revocation.orders == 1; }, 3min));
    mesh.run_for(10s);
    EXPECT_EQ(orders_in_the_log(), 1U);
    ASSERT_TRUE(office.hand_to(node(1)));
    mesh.crash(lost[0]);
    empty(lost[0]);
    mesh.boot(lost[0]);
    for (const NodeId one : mesh.running()) {
        EXPECT_TRUE(mesh.run_until([&] { return office.has_taken_effect(one); }, 90s));
    }
    EXPECT_TRUE(makes_progress(mesh, 90s));
    EXPECT_EQ(orders_in_the_log(), 1U);
}

// The lost side has revoked the only console that survives, and changed its key.
class GivenUpKeyAndTheLastConsole : public GivenUpHistory {
protected:
    void while_apart() override {
        office.sign({.revoked = {node(1)}});
        ASSERT_TRUE(office.hand_to(node(2)));
        ASSERT_TRUE(mesh.run_until([&] { return mesh.status(voters[0]).revocation.key == 1; }, 5min));
    }
};

TEST_F(GivenUpKeyAndTheLastConsole, TheKeyIsNotUsedWhileItsOrderIsNotInTheLog) {
    const NodeId survivor = mesh.running().back();
    mesh.boot(lost[0]);
    mesh.run_for(3min);
    ASSERT_EQ(mesh.status(survivor).revocation.orders, 0U);
    EXPECT_EQ(mesh.status(survivor).revocation.key, 0U);
}

class GivenUpHistoryAndASleeper : public GivenUpHistory {
protected:
    void before_the_cut() override {
        sleeper = plain_relay();
        mesh.crash(sleeper);
    }

    void while_apart() override { given_up = mesh.host(sleeper).agreement(); }

    NodeId sleeper{};
    Agreement given_up;
};

// To that unit they are accepted commands of a mesh that is paused.
TEST_F(GivenUpHistoryAndASleeper, AUnitThatMissedTheOrderAndTookGivenUpCommandsHalts) {
    const std::vector<NodeId> sound = mesh.running();
    std::swap(mesh.host(sleeper).agreement(), given_up);
    mesh.cut(FaultKind::partition, {lost[0], sleeper});
    mesh.boot(lost[0]);
    mesh.boot(sleeper);
    mesh.run_for(2min);
    const LogPosition tip = mesh.status(sleeper).tip;
    ASSERT_EQ(tip, mesh.status(lost[0]).tip);

    std::swap(mesh.host(sleeper).agreement(), given_up);
    mesh.heal();
    mesh.run_for(2min);
    EXPECT_EQ(demand_progress(mesh, sound, 90s, {}), std::nullopt);
    EXPECT_THAT(mesh.status(sleeper).alarms, ElementsAre(HasSubstr("lacks this unit's entries")));
    EXPECT_EQ(mesh.status(sleeper).tip, tip);
}

// The twin of that story: nobody went on, and the sleeper hears the same from its neighbour.
TEST_F(GoOnStory, AUnitThatRestartsInAPausedMeshGetsTheCommandsThatItMissed) {
    const NodeId sleeper = plain_relay();
    mesh.crash(sleeper);
    ASSERT_TRUE(makes_progress(mesh));
    mesh.run_for(10s);
    std::ranges::for_each(mesh.running(), [&](NodeId one) { mesh.crash(one); });
    mesh.boot(voters[0]);
    mesh.boot(sleeper);
    ASSERT_LT(mesh.status(sleeper).delivered, mesh.status(voters[0]).delivered);
    mesh.run_for(2min);
    EXPECT_EQ(mesh.status(sleeper).delivered, mesh.status(voters[0]).delivered);
}

TEST_F(GoOnStory, TheMeshDoesNotGoOnByAnotherKeysOrderOrOneForAnotherView) {
    const std::vector<NodeId> gone = destroy(7);
    const std::uint32_t name = mesh.status(node(1)).view_name;
    const SigningKey key = authority_of(scenario).signing_key();
    const auto post = [&](const SigningKey& signer, ViewNumber number, std::uint32_t view_name) {
        const Bytes order = sign_admin_record(signer, GoOnRecord{number, view_name, 1, gone});
        mesh.host(node(1)).hear_notice({{Topic::go_on, no_node, view}, 1, order});
    };
    post(SigningKey{1}, view, name);
    post(key, view - 1, name);
    post(key, view, name + 1);
    EXPECT_TRUE(stands_still());
    EXPECT_EQ(mesh.status(node(1)).go_on_serial, 0U);
    const Bytes forged = sign_admin_record(SigningKey{1}, office.sign_history(node(1), 24));
    mesh.call(node(1), [&](Node& first, Instant now) { EXPECT_TRUE(first.carry_orders(now, {&forged, 1})); });
    go_on(node(1), gone);
    expect_whole_again();
}

TEST(GoOnLateStarter, NoViewRestsOnAVoterThatWillNeverConfirm) {
    Scenario scenario = field(yard_of(3), 1);
    add_load(scenario, {node(1)}, 5, 0s, 10s);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    mesh.run_for(15s - mesh.now());
    mesh.crash(node(3));
    mesh.act(ActionKind::wipe_disk, node(3));
    mesh.boot(node(3));
    mesh.call(node(3), [](Node& relay, Instant now) { relay.start_at_present(now); });
    mesh.run_for(30s);
    ASSERT_GT(mesh.status(node(3)).first_index, 1U);
    mesh.crash(node(2));
    mesh.crash(node(1));
    mesh.boot(node(1));
    mesh.run_for(70s);

    const ViewNumber view = mesh.status(node(1)).view;
    office.order_to_go_on(node(1), {node(2)});
    mesh.run_for(90s);
    ASSERT_EQ(mesh.status(node(1)).view, view);
    EXPECT_THAT(mesh.status(node(1)).voters_missing, testing::UnorderedElementsAre(node(2), node(3)));
    ASSERT_TRUE(office.go_on(node(1), {node(2), node(3)}));
    const Mesh::Label command = mesh.submit(node(1), "close");
    EXPECT_TRUE(mesh.run_until([&] { return mesh.submitted().at(command).accepted_at.has_value(); }, 90s));
}

// The rest hear that a command is final, and all who have it fail before they can pass it on.
TEST(LostHolders, TheRestSayWhatToDoAndResumeWhenTheyReturn) {
    const std::vector<NodeId> rest{node(2), node(6), node(7)};
    const std::vector<NodeId> holders{node(1), node(3), node(4), node(5)};
    int stuck = 0;
    for (Duration overlap = 50ms; overlap <= 450ms && stuck < 3; overlap += 10ms) {
        const Scenario scenario = field(yard_of(7), 2);
        Mesh mesh{scenario};
        const auto crash = [&](NodeId one) { mesh.crash(one); };
        const auto boot = [&](NodeId one) { mesh.boot(one); };
        warm_up(mesh);
        mesh.run_for(7 * overlap);
        std::ranges::for_each(rest, crash);
        mesh.submit(node(1), "close");
        ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(1)) == 1; }, 60s));
        std::ranges::for_each(rest, boot);
        mesh.run_for(overlap);
        std::ranges::for_each(holders, crash);
        mesh.run_for(90s);

        const NodeStatus status = mesh.status(node(2));
        if (status.voters_missing.size() < holders.size()) {
            ++stuck;
            EXPECT_THAT(status.pause.value().reason, testing::HasSubstr("switch on every unit"));
        }
        std::ranges::for_each(holders, boot);
        EXPECT_TRUE(makes_progress(mesh, 90s));
        EXPECT_THAT(mesh.delivered(node(2)), testing::Contains("close"));
    }
    EXPECT_GT(stuck, 0);
}

TEST(GoOnFounding, WithFiveOfManyFounders) {
    const Scenario scenario = field(yard_of(16), 1);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    std::vector<NodeId> gone;
    for (const Founder& founder : std::span{mesh.host(node(1)).config().founders}.subspan(5)) {
        gone.push_back(founder.node);
    }
    mesh.on_action = [&](const Action& action) {
        return std::ranges::count(gone, mesh.nodes()[action.station]) == 0;
    };
    warm_up(mesh);
    ASSERT_EQ(mesh.status(node(1)).view, 0);
    ASSERT_TRUE(office.go_on(node(1), gone, 16));
    EXPECT_TRUE(makes_progress(mesh, 60s));
}

}  // namespace
}  // namespace emberline
