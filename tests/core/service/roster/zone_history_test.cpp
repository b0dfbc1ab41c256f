#include "core/service/roster/zone_history.h"

#include <gmock/gmock.h>

#include "core/base/short_text.h"
#include "core/service/read/entry_search.h"
#include "core/service/roster/addressing.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

constexpr NodeId gate{7};

NodeConfig gate_in(std::string zone) {
    return {.id = gate, .directory = {{{gate, "", {std::move(zone)}}}}};
}

Entry to_zone(std::string name, LogIndex index, Stamp stamp = 0) {
    return {.index = index,
            .stamp = stamp,
            .payload = bytes_of("close"),
            .zone = ZoneAddress{std::move(name), 2}};
}

ZoneHistory boot(const NodeConfig& config, LogRig& node, bool damaged = false) {
    return {config, {node.disk.records, damaged}, node.log->state(), *node.writes};
}

TEST(ZoneHistory, CannotTellOfANewZoneUntilItsDateIsSaved) {
    LogRig node;
    std::ignore = boot(gate_in("south"), node);
    node.grow_to(5);
    ZoneHistory zones = boot(gate_in("north"), node);
    EXPECT_TRUE(zones.can_tell(to_zone("north", 5), gate));
    EXPECT_TRUE(zones.can_tell(to_zone("south", 6), gate));
    EXPECT_FALSE(zones.can_tell(to_zone("north", 6), gate));
    zones.date(100);
    EXPECT_FALSE(zones.can_tell(to_zone("north", 6), gate));
    node.sync();
    EXPECT_TRUE(zones.can_tell(to_zone("north", 6), gate));
    EXPECT_FALSE(zones.is_target(to_zone("north", 6, 100), gate));
    EXPECT_TRUE(zones.is_target(to_zone("north", 6, 101), gate));
}

TEST(ZoneHistory, AFolderThatLostItsRecordMissesNoCommandOfItsZone) {
    LogRig node;
    ZoneHistory zones = boot(gate_in("north"), node, true);
    zones.date(100);
    EXPECT_TRUE(zones.is_target(to_zone("north", 1, 50), gate));
}

TEST(ZoneHistory, ADamagedFolderThatKeptItsRecordTakesNoOldCommand) {
    LogRig node;
    std::ignore = boot(gate_in("south"), node);
    node.sync();
    ZoneHistory zones = boot(gate_in("north"), node, true);
    zones.date(100);
    EXPECT_FALSE(zones.is_target(to_zone("north", 1, 50), gate));
}

// Nothing if it does not name the gate.
std::optional<Verdict> reading(const ZoneHistory& zones, Entry entry) {
    zones.list_as_member(entry);
    return std::ranges::count(entry.targets, gate) > 0 ? std::optional{entry.verdict} : std::nullopt;
}

TEST(ZoneHistory, AUnitThatMovedAndThenLostItsRecordTakesNoOldCommand) {
    NodeConfig moved = gate_in("north");
    moved.directory.revise_from(gate_in("south").directory);
    LogRig node;
    std::ignore = boot(gate_in("south"), node);
    node.sync();
    boot(moved, node).date(100);
    node.grow_to(5);
    ASSERT_EQ(node.disk.records.erase("zones"), 1U);
    ZoneHistory zones = boot(moved, node, true);
    EXPECT_TRUE(zones.can_tell(to_zone("north", 5), gate));
    EXPECT_FALSE(zones.can_tell(to_zone("north", 6), gate));
    zones.date(200);
    node.sync();
    for (const ZoneHistory& history : {zones, boot(moved, node)}) {
        EXPECT_EQ(reading(history, to_zone("north", 1, 50)), Verdict::unknown);
        EXPECT_EQ(reading(history, to_zone("north", 6, 200)), Verdict::unknown);
        EXPECT_EQ(reading(history, to_zone("north", 7, 201)), Verdict::applies);
    }
}

TEST(ZoneHistory, NothingIsInDoubtUnderTheFirstRosterOrInAFolderOfAnEarlierRelease) {
    LogRig wiped;
    EXPECT_EQ(reading(boot(gate_in("north"), wiped), to_zone("north", 1, 50)), Verdict::applies);

    NodeConfig revised = gate_in("north");
    revised.directory.revision = 1;
    LogRig upgraded;
    upgraded.grow_to(5);
    EXPECT_EQ(reading(boot(revised, upgraded), to_zone("north", 1, 50)), Verdict::applies);
}

TEST(ZoneHistory, AUnitThatRestartsUndatedIsSureForAsLongAsItsBootsLasted) {
    LogRig node;
    std::ignore = boot(gate_in("south"), node);
    node.sync();
    for (const Stamp uptime : {1000, 2000}) {
        boot(gate_in("north"), node).note_uptime(uptime);
        node.sync();
    }
    ZoneHistory zones = boot(gate_in("north"), node);
    zones.date(5000);
    EXPECT_EQ(reading(zones, to_zone("north", 1, 2000)), Verdict::unknown);
    EXPECT_EQ(reading(zones, to_zone("north", 2, 2001)), Verdict::applies);
}

TEST(ZoneHistory, AUnitIsSureOnlyAsFarBackAsMeshTimeIsUnbroken) {
    LogRig node;
    std::ignore = boot(gate_in("south"), node);
    node.sync();
    ZoneHistory zones = boot(gate_in("north"), node);
    zones.date(100, 300);
    EXPECT_EQ(reading(zones, to_zone("north", 1, 100)), Verdict::unknown);  // time may have leapt since
    EXPECT_EQ(reading(zones, to_zone("north", 2, 300)), Verdict::unknown);
    EXPECT_EQ(reading(zones, to_zone("north", 3, 301)), Verdict::applies);
}

TEST(ZoneHistory, ARelayKnowsOthersZonesOnlyFromABundleThatListsThem) {
    constexpr NodeId siren{8};
    const Directory roster{{{gate, "", {"south"}}, {siren, "", {"north"}}}};
    LogRig node;
    EXPECT_FALSE(boot(gate_in("south"), node).knows(siren));
    node.grow_to(5);
    const ZoneHistory zones = boot({.id = gate, .directory = roster.share_of(gate, Role::relay)}, node);
    EXPECT_TRUE(zones.knows(siren));
    EXPECT_TRUE(zones.is_target(to_zone("north", 1), siren));
}

// To that release, these were two zones.
TEST(ZoneHistory, AFolderOfAnEarlierReleaseKeepsItsTargetsAndJoinsTheFoldedZone) {
    const std::string former = former_name("FOR\u00caT");
    const std::string folded = plain_name(former);
    LogRig node;
    node.grow_to(5);
    ZoneHistory zones = boot(gate_in(former), node);
    zones.date(100);
    EXPECT_TRUE(zones.is_target(to_zone(former, 5), gate));
    EXPECT_FALSE(zones.is_target(to_zone(folded, 5), gate));
    EXPECT_TRUE(zones.is_target(to_zone(folded, 6, 50), gate));
    EXPECT_THAT(gate_in(former).directory.members_of(folded), testing::ElementsAre(gate));
}

TEST(ZoneHistory, AClaimOfAnEarlierReleaseStillBreaksAConditionAndIsStillFound) {
    const std::string typed = "\u00c9cluse";
    LogRig node;
    const ZoneHistory zones = boot({}, node);
    const auto claim = [&](LogIndex since) {
        Submission submission{.if_quiet_since = since, .subject = typed};
        EXPECT_EQ(complete_address(submission, {}), std::nullopt);
        cover_former_names(submission, typed, *node.log, zones);
        node.append({.payload = bytes_of("take"), .subject = submission.subject, .if_quiet_since = since});
        node.sync();
        return node.delivered().back();
    };
    node.append({.payload = bytes_of("take"), .subject = former_name(typed)});
    node.sync();
    EXPECT_EQ(claim(0).verdict, Verdict::overridden);
    EXPECT_EQ(claim(2).subject, "\u00e9cluse");
    EXPECT_EQ(claim(2).verdict, Verdict::overridden);

    EntrySearch search{{.subject = former_name(typed)}, 1, 4, 9};
    ASSERT_EQ(search.advance(*node.log, zones), EntrySearch::Progress::finished);
    EXPECT_THAT(search.found(), testing::ElementsAre(4, 3, 2, 1));
}

}  // namespace
}  // namespace emberline
