// Names and zones change while the mesh runs.
#include <fmt/format.h>

#include "core/entry/address.h"
#include "core/service/console/tagging.h"
#include "sim/zone_story.h"

namespace emberline {
namespace {

using testing::Optional;
using enum ReceiptState;

TEST_F(ZoneStory, AUnitThatMovesIsInEachZoneForJustItsPartOfTheLog) {
    send({.zone = "north"});
    send({.zone = "south"});
    mesh.crash(gate);
    send({.zone = "north"});
    relabel({{gate, "spare", {"north"}}});
    send({.zone = "south"});
    mesh.boot(gate);
    mesh.run_for(30s);
    send({.zone = "north"});
    send({.zone = "south"});
    EXPECT_THAT(naming(gate), ElementsAre(2, 6));

    relabel({{gate, "spare", {"south"}}});
    send({.zone = "north"});
    send({.zone = "south"});
    restart(gate);
    EXPECT_THAT(naming(gate), ElementsAre(2, 6, 10));
    restart_empty(gate);
    mesh.run_for(30s);
    EXPECT_THAT(binding(gate), ElementsAre(2, 6, 10));
}

class MovedGateStory : public ZoneStory {
protected:
    explicit MovedGateStory(Scenario field = two_zones()) : ZoneStory(std::move(field)) {}

    // The gate is moved to north out of the mesh's reach. North gets entry 1 before that, and entry 3 after.
    void move_gate_unheard() {
        mesh.crash(gate);
        send({.zone = "north"});
        mesh.cut(FaultKind::partition, {gate});
        relabel({{gate, "spare", {"north"}}});
        mesh.boot(gate);
        mesh.run_for(1s);
        send({.zone = "north"});
        mesh.run_for(20s);
    }

    void expect_only_the_later_command() {
        EXPECT_THAT(naming(gate), ElementsAre(3));
        EXPECT_THAT(binding(gate), ElementsAre(3));
    }
};

TEST_F(MovedGateStory, AUnitThatIsCutOffIsInItsNewZoneFromItsRecord) {
    move_gate_unheard();
    heal_after_restart_of({});
    expect_only_the_later_command();
}

TEST_F(MovedGateStory, AUnitIsInItsNewZoneIfTheFieldRestartsBeforeItIsHeard) {
    move_gate_unheard();
    heal_after_restart_of({console, node(2), node(3), node(5), node(6)});
    expect_only_the_later_command();
}

TEST_F(MovedGateStory, AUnitIsInItsNewZoneIfItRestartsBeforeItIsHeard) {
    move_gate_unheard();
    heal_after_restart_of({gate});
    expect_only_the_later_command();
}

TEST_F(MovedGateStory, AUnitIsInItsNewZoneIfMoreIsSentBeforeItRestarts) {
    move_gate_unheard();
    send({.zone = "north"});
    heal_after_restart_of({gate});
    EXPECT_THAT(binding(gate), ElementsAre(3, 4));
}

// One relay has kept its time through a power cut, and is still out of range.
class ZoneLeapStory : public MovedGateStory {
protected:
    ZoneLeapStory() : MovedGateStory(two_zones(16)) {}

    void SetUp() override {
        ZoneStory::SetUp();
        std::vector<NodeId> others = mesh.nodes();
        on_battery = *std::ranges::find_if(
            others, [&](NodeId unit) { return unit > gate && !mesh.status(unit).voter; });
        std::erase(others, on_battery);
        mesh.cut(FaultKind::partition, {on_battery});
        std::ranges::for_each(others, [&](NodeId unit) { mesh.crash(unit); });
        mesh.run_for(10min);
        std::ranges::for_each(others, [&](NodeId unit) { mesh.boot(unit); });
        mesh.run_for(90s);
    }

    void leap_before_the_gate_is_heard() {
        mesh.heal();
        mesh.cut(FaultKind::partition, {gate});
        mesh.run_for(60s);
        heal_after_restart_of({});
    }

    NodeId on_battery{};
};

TEST_F(ZoneLeapStory, AUnitMissesNothingOfItsNewZone) {
    move_gate_unheard();
    leap_before_the_gate_is_heard();
    expect_only_the_later_command();
}

TEST_F(ZoneLeapStory, AUnitMissesNothingIfTheFieldRestartsAfterTheLeap) {
    move_gate_unheard();
    mesh.heal();
    mesh.cut(FaultKind::partition, {gate});
    mesh.run_for(60s);
    std::vector<NodeId> others = mesh.nodes();
    std::erase(others, gate);
    std::ranges::for_each(others, [&](NodeId unit) { mesh.crash(unit); });
    std::ranges::for_each(others, [&](NodeId unit) { mesh.boot(unit); });
    mesh.run_for(60s);
    heal_after_restart_of({});
    expect_only_the_later_command();
}

TEST_F(ZoneLeapStory, AUnitMissesNothingIfTheLeapComesWhileTheFieldBoots) {
    move_gate_unheard();
    std::vector<NodeId> others = mesh.nodes();
    std::erase(others, gate);
    std::erase(others, on_battery);
    std::ranges::for_each(others, [&](NodeId unit) { mesh.crash(unit); });
    mesh.heal();
    mesh.cut(FaultKind::partition, {gate});
    mesh.run_for(1s);
    std::ranges::for_each(others, [&](NodeId unit) { mesh.boot(unit); });
    mesh.run_for(60s);
    heal_after_restart_of({});
    ASSERT_EQ(mesh.status(gate).delivered, 3U);
    expect_only_the_later_command();
}

TEST_F(ZoneLeapStory, ANewUnitKnowsThatACommandCameAfterItsInstallation) {
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    mesh.cut(FaultKind::partition, {gate});
    mesh.boot(gate);
    mesh.run_for(20s);
    send({.targets = {gate}});
    leap_before_the_gate_is_heard();
    mesh.call(gate, [](Node& reader, Instant now) {
        const Freshness freshness = reader.freshness(now, reader.entry(1).value());
        EXPECT_FALSE(freshness.before_installation);
    });
}

TEST_F(ZoneStory, TheLongestUrgentCommandSupersedesABacklogAlsoAtAUnitThatRefills) {
    mesh.call(console, [](Node& sender, Instant now) { sender.sign_off(now); });
    mesh.run_for(20s);
    mesh.call(console, [](Node& sender, Instant now) { sender.sign_on(now); });
    for (std::uint8_t count = 0; count < 100; ++count) {
        mesh.submit(console, {.payload = {count}, .retry_key = std::to_string(count), .targets = {gate}});
    }
    mesh.submit(console, {.payload = Bytes(command_bytes_max, 'c'), .urgent = true, .targets = {gate}});
    mesh.run_for(30s);
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    mesh.boot(gate);
    mesh.run_for(60s);
    ASSERT_THAT(binding(gate), ElementsAre(1));
    EXPECT_EQ(naming(gate).size(), 101U);
}

// The console is out of reach while the roster changes, and takes commands all the same.
class StaleConsoleStory : public ZoneStory {
protected:
    void SetUp() override {
        ZoneStory::SetUp();
        mesh.cut(FaultKind::partition, {console});
        restart(console);
    }
};

TEST_F(StaleConsoleStory, ACommandByANameThatHasMovedAppliesNowhereAndItsSenderIsTold) {
    relabel({{node(3), "", {"north"}}, {gate, "east-gate", {"south"}}});
    const Mesh::Label by_name = queue({.targets = {node(3)}, .by_name = true});
    const Mesh::Label by_id = queue({.targets = {node(3)}});
    mesh.run_for(1s);
    heal_after_restart_of({});
    EXPECT_EQ(settle(by_name).progress.verdict, Verdict::overridden);
    EXPECT_FALSE(is_confirmed(settle(by_name).progress));
    EXPECT_TRUE(is_confirmed(settle(by_id).progress));
    EXPECT_THAT(binding(node(3)), ElementsAre(3));

    mesh.call(console,
              [](Node& at, Instant) { EXPECT_THAT(at.roster().called("East Gate"), ElementsAre(gate)); });
    EXPECT_TRUE(is_confirmed(send({.targets = {gate}, .by_name = true}).progress));
}

TEST_F(StaleConsoleStory, ACommandByANameThatHasStayedApplies) {
    relabel({{node(3), "east-gate", {"south"}}, {gate, "west-gate", {"south"}}});
    const Mesh::Label by_name = queue({.targets = {node(3)}, .by_name = true});
    heal_after_restart_of({});
    EXPECT_TRUE(is_confirmed(settle(by_name).progress));
}

TEST_F(StaleConsoleStory, AStaleConsoleAwaitsTheMembersThatTheZoneHasAtTheCommandsIndex) {
    relabel({{gate, "spare", {"north"}}, {node(6), "", {"south"}}});
    const Mesh::Label close = queue({.zone = "south"});
    mesh.crash(node(6));
    heal_after_restart_of({});
    EXPECT_THAT(settle(close).progress.receipts,
                ElementsAre(Receipt{node(5), done}, Receipt{node(6), unknown}));
    mesh.boot(node(6));
    mesh.run_for(60s);
    EXPECT_TRUE(is_confirmed(settle(close).progress));
}

TEST_F(StaleConsoleStory, AZoneThatItsSenderWasShownGainsNoMemberOnItsWay) {
    relabel({{gate, "spare", {"north", "south"}}});
    const LogIndex shown_at = mesh.host(console).node().roster().complete_at("north");
    const std::vector<NodeId> shown = mesh.host(console).node().roster().members("north");
    const Mesh::Label open = queue({.zone = "north", .zone_shown_at = shown_at});
    heal_after_restart_of({});
    std::vector<NodeId> awaited;
    std::ranges::transform(settle(open).progress.receipts, std::back_inserter(awaited), &Receipt::target);
    EXPECT_EQ(awaited, shown);
    EXPECT_TRUE(is_confirmed(settle(open).progress));
    EXPECT_THAT(naming(gate), testing::IsEmpty());

    send({.zone = "north", .zone_shown_at = mesh.host(console).node().roster().complete_at("north")});
    EXPECT_THAT(binding(gate), ElementsAre(3));
}

TEST_F(StaleConsoleStory, NothingOlderFollowsAnUrgentCommandAtANewMember) {
    relabel({{gate, "spare", {"north", "south"}}});
    const Mesh::Label open = queue({.targets = {gate, node(6)}});
    const Mesh::Label open_south = queue({.zone = "south"});
    const Mesh::Label elsewhere = queue({.targets = {node(6)}});
    queue({.urgent = true, .zone = "north"});
    heal_after_restart_of({});
    EXPECT_THAT(naming(gate), ElementsAre(2, 3, 4));
    EXPECT_THAT(binding(gate), ElementsAre(2));
    EXPECT_THAT(settle(open).progress.receipts,
                ElementsAre(Receipt{gate, cancelled}, Receipt{node(6), done}));
    EXPECT_THAT(settle(open_south).progress.receipts,
                ElementsAre(Receipt{gate, cancelled}, Receipt{node(5), done}));
    EXPECT_TRUE(is_confirmed(settle(elsewhere).progress));
}

TEST_F(ZoneStory, NothingOlderFollowsAnUrgentCommandAtAUnitThatThenMovesToItsZone) {
    // It waits until the log has two entries.
    const Mesh::Label open = queue({.if_quiet_since = 2, .zone = "north", .subject = "drill"});
    queue({.urgent = true, .zone = "south"});
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(gate) == 1; }, 3s));
    relabel({{gate, "spare", {"north"}}});
    EXPECT_THAT(settle(open).progress.receipts,
                ElementsAre(Receipt{node(3), done}, Receipt{gate, cancelled}));
    EXPECT_THAT(naming(gate), ElementsAre(1, 3));
    EXPECT_THAT(binding(gate), ElementsAre(1));
}

TEST_F(ZoneStory, AChangeOfUnitsThatTheUrgentCommandNeverReachedSupersedesNothing) {
    const Mesh::Label close = queue({.if_quiet_since = 2, .zone = "north", .subject = "drill"});
    queue({.urgent = true, .zone = "south"});
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(gate) == 1; }, 3s));
    relabel({{node(3), "renamed", {"north"}}, {node(6), "", {"north"}}});
    EXPECT_EQ(settle(close).progress.verdict, Verdict::applies);
    EXPECT_THAT(binding(node(6)), ElementsAre(3));
}

TEST_F(StaleConsoleStory, AConditionThatMissedItsTargetsNewZoneFails) {
    relabel({{gate, "spare", {"north"}}});
    send({.zone = "north"}, other_console);
    const Mesh::Label stale = queue({.targets = {gate}, .if_quiet_since = 0});
    heal_after_restart_of({});
    EXPECT_EQ(settle(stale).progress.verdict, Verdict::overridden);
    send({.targets = {gate}, .if_quiet_since = 3});
    EXPECT_THAT(binding(gate), ElementsAre(2, 4));
}

TEST_F(ZoneStory, AConditionTellsItsZoneFromAnotherWithTheSameCode) {
    ASSERT_EQ(code_of("division-33"), code_of("division-40"));
    relabel({{gate, "spare", {"division-33"}}, {node(5), "", {"division-40"}}});
    send({.zone = "division-40"});
    EXPECT_EQ(send({.targets = {gate}, .if_quiet_since = 1}).progress.verdict, Verdict::applies);
    send({.zone = "division-33"});
    send({.zone = "division-40"});
    EXPECT_EQ(send({.targets = {gate}, .if_quiet_since = 3}).progress.verdict, Verdict::overridden);
    send({.zone = "division-40"});
    EXPECT_EQ(send({.targets = {gate}, .if_quiet_since = 5}).progress.verdict, Verdict::overridden);
    EXPECT_THAT(binding(gate), ElementsAre(3, 4));
}

TEST_F(ZoneStory, AConditionCoversAZoneThatItsTargetHasLeftSince) {
    send({.zone = "south"});
    relabel({{gate, "spare", {"north"}}});
    EXPECT_EQ(send({.targets = {gate}, .if_quiet_since = 0}).progress.verdict, Verdict::overridden);
    send({.zone = "south"});
    EXPECT_EQ(send({.targets = {gate}, .if_quiet_since = 3}).progress.verdict, Verdict::applies);
}

TEST_F(ZoneStory, AConsoleListsAMovedUnitsCommandsEvenAfterItIsEmptied) {
    send({.zone = "south"});
    send({.targets = {gate}});
    send({.zone = "north"});
    relabel({{gate, "spare", {"north"}}});
    mesh.call(console, [](Node& at, Instant now) {
        EXPECT_EQ(at.unit(now, gate).last_command.value().entry.index, 2U);
    });
    send({.zone = "north"});
    send({.zone = "south"});
    EXPECT_THAT(listed_for(gate, 9), Optional(ElementsAre(5, 2, 1)));
    restart_empty(console);
    mesh.run_for(60s);
    EXPECT_THAT(listed_for(gate, 9), Optional(ElementsAre(5, 2, 1)));
    EXPECT_THAT(listed_for(node(5), 9), Optional(ElementsAre(6, 1)));
}

TEST_F(ZoneStory, ARelayListsAnotherUnitsCommandsOnlyFromItsRecordOn) {
    send({.zone = "south"});
    relabel({{gate, "spare", {"north"}}});
    send({.zone = "north"});
    send({.zone = "south"});
    EXPECT_THAT(listed_for(gate, 1, node(6)), Optional(ElementsAre(3)));
    EXPECT_EQ(listed_for(gate, 2, node(6)), std::nullopt);
}

TEST_F(ZoneStory, ANodeThatLacksAUnitsEarlierZonesNamesNoLastCommand) {
    send({.targets = {gate}});
    send({.zone = "south"});
    relabel({{gate, "spare", {"north"}}});
    mesh.call(node(6), [](Node& at, Instant now) {
        EXPECT_FALSE(at.unit(now, gate).last_command.has_value());
        EXPECT_FALSE(at.unit(now, gate).knows_last_command);
    });
}

TEST_F(ZoneStory, AChangeLeavesTheReceiptsOfEarlierCommandsAsTheyWere) {
    mesh.crash(node(5));
    const Mesh::Label close = queue({.zone = "south"});
    const std::vector<Receipt> before = settle(close).progress.receipts;
    EXPECT_THAT(before, ElementsAre(Receipt{gate, done}, Receipt{node(5), unknown}));
    relabel({{gate, "spare", {"north"}}, {node(6), "", {"south"}}});
    restart(console);
    EXPECT_EQ(settle(close).progress.receipts, before);
    EXPECT_THAT(send({.zone = "north"}).progress.receipts,
                ElementsAre(Receipt{node(3), done}, Receipt{gate, done}));
}

TEST_F(ZoneStory, AConsoleAnswersARetryWhateverHasChangedSince) {
    const Submission close{.payload = {1}, .retry_key = "close", .targets = {node(3)}, .if_quiet_since = 0};
    const Submission to_zone{.payload = {2}, .retry_key = "all", .zone = "north"};
    mesh.submit(console, close);
    mesh.submit(console, to_zone);
    mesh.run_for(10s);
    relabel({{node(3), "west-gate", {"south"}}});
    mesh.call(console, [&](Node& sender, Instant now) {
        EXPECT_TRUE(sender.submit(now, close).repeated);
        EXPECT_TRUE(sender.submit(now, to_zone).repeated);
    });
}

// The second try must be ordered after the first, and sent before its console has that. So the gap is swept.
TEST_F(ZoneStory, OfTwoLongTriesThatCrossARenameNeitherReadsUnknown) {
    NodeId named = node(3);
    NodeId other = gate;
    for (int round = 0; round < 16; ++round) {
        // Too long for a signature, so each try has a MAC for its own target alone.
        Submission close{.payload = Bytes(180, ++sent),
                         .retry_key = fmt::format("9f1c2d3e-aaaa-4bbb-8ccc-{:012}", round),
                         .expiry = std::nullopt,
                         .targets = {named},
                         .by_name = true,
                         .names_typed = hash_of_names("east-gate")};
        mesh.cut(FaultKind::partition, {console});
        restart(console);
        const Mesh::Submitted& first = mesh.submitted().at(mesh.submit(console, close));
        std::swap(named, other);
        std::vector<UnitLabel> labels{{named, "east-gate", {}}, {other, "", {}}};
        std::ranges::sort(labels, {}, &UnitLabel::id);
        relabel(labels);
        mesh.heal();
        ASSERT_TRUE(mesh.run_until([&] { return first.progress.state != CommandState::queued; }, 60s));
        mesh.run_for(round * 25ms);
        close.targets = {named};
        mesh.submit(other_console, close);
        mesh.run_for(20s);
    }
    std::vector<Verdict> verdicts;
    for (LogIndex index = 1; index <= mesh.status(gate).delivered; ++index) {
        if (const Entry entry = entry_at(gate, index).value(); entry.by_name) {
            verdicts.push_back(entry.verdict);
        }
    }
    EXPECT_EQ(std::ranges::count(verdicts, Verdict::unknown), 0);
    EXPECT_GT(std::ranges::count(verdicts, Verdict::repeat), 0);
    EXPECT_EQ(std::ssize(verdicts) - std::ranges::count(verdicts, Verdict::repeat), 16);
}

}  // namespace
}  // namespace emberline
