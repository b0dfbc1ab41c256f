#include "core/service/roster/roster_log.h"

#include <gmock/gmock.h>

#include "core/base/require.h"
#include "core/service/admin/amendments.h"

namespace emberline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId gate{4};
constexpr NodeId siren{5};
constexpr NodeId newcomer{9};

class RosterInLog : public testing::Test {
protected:
    std::vector<Bytes> sign_change(const LabelChange& change) {
        std::vector<Bytes> records = sign_amendments(roster, change, last, key);
        last = records.empty() ? last : records.back();
        return records;
    }

    void append(LogIndex index, const Bytes& record) {
        for (RosterLog* const node : {&roster, &at_siren}) {
            ASSERT_TRUE(node->apply(index, read_order_as<UnitRecord>(record).value()));
        }
    }

    void relabel(LogIndex index, std::vector<UnitLabel> labels) {
        append(index, sign_change({std::move(labels)}).at(0));
    }

    bool retire(LogIndex index, NodeId id, UnitGeneration generation) {
        return roster.apply(index, UnitRecord{.number = roster.number() + 1, .retired = {{id, generation}}});
    }

    const SigningKey key{7};
    const Directory founding{.units = {{gate, "Gate 4", {"south"}}, {siren, "", {"south"}}}};
    RosterLog roster{FoundingRoster{founding, {NodeId{1}, gate, siren}}};
    RosterLog at_siren{FoundingRoster{.directory = founding.share_of(siren, Role::relay), .only_of = siren}};
    Bytes last;
};

TEST_F(RosterInLog, AZoneHasItsMembersOfEachIndexForEver) {
    relabel(10, {{gate, "Gate 4", {"north"}}});
    relabel(20, {{gate, "Gate 4", {"north", "south"}}});
    EXPECT_THAT(roster.members("south", 9), ElementsAre(gate, siren));
    EXPECT_THAT(roster.members("north", 9), IsEmpty());
    EXPECT_THAT(roster.members("south", 11), ElementsAre(siren));
    EXPECT_THAT(roster.members("south", 21), ElementsAre(gate, siren));
    EXPECT_THAT(roster.zones(gate, 5, 15), ElementsAre("north", "south"));
    EXPECT_THAT(roster.recorded_zones(gate, 5, 15), ElementsAre("north"));
    EXPECT_THAT(at_siren.recorded_zones(gate, 5, 15), ElementsAre("north"));
}

TEST_F(RosterInLog, ARelayKnowsAnotherUnitsZonesOnlyFromItsFirstRecord) {
    EXPECT_EQ(at_siren.zones_known_after(siren), 0U);
    EXPECT_EQ(at_siren.zones_known_after(gate), end_of_log);
    relabel(10, {{gate, "Gate 4", {"north"}}});
    EXPECT_EQ(at_siren.zones_known_after(gate), 10U);
    EXPECT_EQ(roster.zones_known_after(gate), 0U);
}

TEST_F(RosterInLog, EveryNodeKnowsWhenANameWasLost) {
    relabel(10, {{gate, "GATE-4", {"north"}}});
    relabel(20, {{gate, "", {"north"}}, {siren, "Gate 4", {"south"}}});
    for (const RosterLog* const node : {&roster, &at_siren}) {
        EXPECT_FALSE(node->has_lost_name(gate, 0, 19));
        EXPECT_TRUE(node->has_lost_name(gate, 1, 21));
        EXPECT_FALSE(node->has_lost_name(gate, 2, 21));
        EXPECT_FALSE(node->has_lost_name(siren, 0, 21));
    }
    EXPECT_EQ(roster.name_at(gate, 9) + roster.name_at(gate, 19) + roster.name_at(gate, 21), "Gate 4GATE-4");
}

TEST_F(RosterInLog, ALongChangeTakesEffectAsOne) {
    LabelChange change;
    for (std::uint16_t id = 100; id < 700; ++id) {
        change.labels.push_back(
            {NodeId{id}, "gate-" + std::to_string(id), {"west"}, {{38.5103, -122.5}}, "gate"});
    }
    const std::vector<Bytes> records = sign_change(change);
    EXPECT_THAT(records.size(), testing::AllOf(testing::Gt(1U), testing::Le(22U)));
    for (LogIndex index = 0; const Bytes& record : records) {
        EXPECT_THAT(roster.members("west"), IsEmpty());
        EXPECT_EQ(roster.number(), 0U);
        append(++index, record);
    }
    EXPECT_EQ(roster.members("west").size(), 600U);
    EXPECT_EQ(at_siren.directory().label_of(NodeId{100}), change.labels.front());
    EXPECT_THAT(sign_change(change), IsEmpty());
}

TEST_F(RosterInLog, APlaceThatDiffersOnlyByRoundingIsNoChange) {
    const UnitLabel label{gate, "Gate 4", {"south"}, {{38 + 30.617 / 60, -179.999999999}}};
    relabel(1, {label});
    EXPECT_THAT(sign_change({{label}}), IsEmpty());
}

TEST_F(RosterInLog, ALabelThatCannotTravelIsRefused) {
    EXPECT_THROW(sign_change({{{gate, std::string(unit_name_bytes_max + 1, 'g')}}}), InputError);
}

TEST_F(RosterInLog, AnEnrolmentCountsOnceAndNeverGoesBack) {
    const Enrolment second{.id = gate, .incarnation = {2, 22}, .key = {2}};
    EXPECT_EQ(read_order_as<Enrolment>(sign_admin_record(key, second)), second);
    EXPECT_TRUE(roster.apply(10, second));
    EXPECT_FALSE(roster.apply(11, second));
    EXPECT_FALSE(roster.apply(12, Enrolment{.id = gate, .incarnation = {2, 23}}));
    EXPECT_FALSE(roster.apply(13, Enrolment{.id = gate, .incarnation = {1, 11}}));
    EXPECT_EQ(roster.holder(gate, 10), Holder{});
    EXPECT_EQ(roster.holder(gate), (Holder{{2, 22}, Role::relay, PublicKey{2}, false, 10, true}));
    EXPECT_THAT(roster.called("gate-4"), ElementsAre(gate));
    EXPECT_THAT(roster.members("south"), ElementsAre(gate, siren));
}

TEST_F(RosterInLog, EachUnitOfAnIdKnowsItsStanding) {
    const NodeConfig first{.id = gate};
    const NodeConfig second{.id = gate, .incarnation = {1, 11}};
    const NodeConfig rival{.id = gate, .incarnation = {1, 12}};
    const NodeConfig spare{.id = gate, .incarnation = {2, 22}};
    const NodeConfig after_theft{.id = gate, .incarnation = {3, 33}, .orders = {.count = 1, .own_since = 1}};
    ASSERT_TRUE(roster.apply(10, Enrolment{.id = gate, .incarnation = second.incarnation}));
    const Enrolment third{.id = gate, .incarnation = after_theft.incarnation, .own_since = 1};
    EXPECT_FALSE(roster.apply(15, third));
    ASSERT_TRUE(roster.apply(20, UnitRecord{.number = 1, .voided = {gate}}));
    EXPECT_FALSE(roster.apply(25, Enrolment{.id = gate, .incarnation = spare.incarnation}));
    ASSERT_TRUE(roster.apply(30, third));
    ASSERT_TRUE(retire(40, gate, 3));
    const auto standings_at = [&](LogIndex index) {
        std::vector<Standing> all;
        for (const NodeConfig* const unit : {&first, &second, &rival, &spare, &after_theft}) {
            all.push_back(roster.standing_of(*unit, index));
        }
        return all;
    };
    using enum Standing;
    EXPECT_THAT(standings_at(10), ElementsAre(holder, awaited, awaited, awaited, awaited));
    EXPECT_THAT(standings_at(20), ElementsAre(replaced, holder, replaced, awaited, awaited));
    EXPECT_THAT(standings_at(30), ElementsAre(revoked, revoked, revoked, revoked, awaited));
    EXPECT_THAT(standings_at(40), ElementsAre(revoked, revoked, revoked, revoked, holder));
    EXPECT_EQ(roster.standing_of(after_theft), retired);
    EXPECT_THAT(roster.members("south", 25), ElementsAre(gate, siren));
}

TEST_F(RosterInLog, ASpareDoesNotBringAnOldLabelBack) {
    Enrolment unit{.id = newcomer, .incarnation = {1}, .label = UnitLabel{newcomer, "new", {"south"}}};
    EXPECT_EQ(read_order_as<Enrolment>(sign_admin_record(key, unit)), unit);
    ASSERT_TRUE(roster.apply(5, unit));
    relabel(10, {{newcomer, "new", {"north"}}});
    unit.incarnation = {2};
    ASSERT_TRUE(roster.apply(15, unit));
    EXPECT_THAT(roster.members("south", 5), ElementsAre(gate, siren));
    EXPECT_THAT(roster.members("south", 6), ElementsAre(gate, siren, newcomer));
    EXPECT_THAT(roster.members("north"), ElementsAre(newcomer));
    EXPECT_EQ(roster.units_added(), 1U);
}

TEST_F(RosterInLog, ARetiredIdIsInNoZoneUntilALaterUnitHasIt) {
    ASSERT_TRUE(retire(10, gate, 1));
    EXPECT_THAT(roster.units(), ElementsAre(NodeId{1}, siren));
    EXPECT_FALSE(roster.apply(15, Enrolment{.id = gate, .incarnation = {1}}));
    RosterLog unlabelled = roster;
    EXPECT_TRUE(unlabelled.apply(20, Enrolment{.id = gate, .incarnation = {2}}));
    EXPECT_THAT(unlabelled.members("south"), ElementsAre(siren));
    EXPECT_TRUE(
        roster.apply(20, Enrolment{.id = gate, .incarnation = {2}, .label = founding.label_of(gate)}));
    ASSERT_TRUE(retire(30, gate, 1));
    EXPECT_THAT(roster.members("south", 10), ElementsAre(gate, siren));
    EXPECT_THAT(roster.members("south", 16), ElementsAre(siren));
    EXPECT_THAT(roster.members("south"), ElementsAre(gate, siren));
}

TEST_F(RosterInLog, ARetiredUnitLeavesItsNameToAnother) {
    ASSERT_TRUE(retire(10, gate, 0));
    EXPECT_THAT(roster.called("gate-4"), ElementsAre(gate));
    ASSERT_TRUE(
        roster.apply(11, Enrolment{.id = newcomer, .incarnation = {1}, .label = {{newcomer, "Gate 4"}}}));
    EXPECT_THAT(roster.called("gate-4"), ElementsAre(newcomer));
}

TEST_F(RosterInLog, BundlesThatDisagreeAgreeFromARestatement) {
    RosterLog stale{
        FoundingRoster{{.units = {{gate, "old", {"east"}}, {newcomer, "", {"south"}}}, .revision = 3}}};
    EXPECT_EQ(stale.zones_known_after(gate), end_of_log);
    const Bytes record = sign_change({.labels = founding.units, .restates = true}).at(0);
    append(7, record);
    ASSERT_TRUE(stale.apply(7, read_order_as<UnitRecord>(record).value()));
    for (const RosterLog* const node : {&stale, &at_siren}) {
        EXPECT_EQ(node->directory().units, founding.units);
        EXPECT_THAT(node->members("south"), ElementsAre(gate, siren));
        EXPECT_EQ(node->zones_known_after(NodeId{1}), 7U);
        EXPECT_TRUE(node->has_lost_name(gate, 0, 8));
    }
}

TEST_F(RosterInLog, ASuccessorKnowsTheZonesOfWhatItInherits) {
    relabel(10, {{gate, "Gate 4", {"north"}}});
    const RosterLog heir{FoundingRoster{.directory = founding, .inherited = 15, .former = roster.past(15)}};
    EXPECT_EQ(heir.zones_known_after(gate), 0U);
    EXPECT_THAT(heir.members("south", 9), ElementsAre(gate, siren));
    EXPECT_THAT(heir.members("south", 15), ElementsAre(siren));
    EXPECT_THAT(heir.members("south", 16), ElementsAre(gate, siren));
    EXPECT_THAT(heir.members("north", 16), IsEmpty());

    const RosterLog heir_of_relay{
        FoundingRoster{.directory = founding, .inherited = 15, .former = at_siren.past(15)}};
    EXPECT_EQ(heir_of_relay.zones_known_after(gate), 15U);
}

}  // namespace
}  // namespace emberline
