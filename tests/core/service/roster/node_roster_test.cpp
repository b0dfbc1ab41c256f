#include "core/service/roster/node_roster.h"

#include <gmock/gmock.h>

#include "core/base/short_text.h"
#include "core/port/crypto.h"
#include "core/service/admin/amendments.h"
#include "core/service/console/addressing.h"
#include "core/service/read/entry_search.h"
#include "core/service/roster/migrate/former_targets.h"
#include "core/support/log_rig.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

constexpr NodeId gate{7};
constexpr SigningKey authority{3};

Entry to_zone(std::string name, LogIndex index, Stamp stamp = 0) {
    return {.index = index,
            .stamp = stamp,
            .payload = bytes_of("close"),
            .zone = ZoneAddress{std::move(name), 2}};
}

Bytes move_to(std::string zone, bool restates = false) {
    return sign_amendments(RosterLog{}, {{{gate, "", {std::move(zone)}}}, restates}, {}, authority).at(0);
}

struct RosterRig {
    void boot(std::string zone = "south", std::uint32_t revision = 0, bool damaged = false) {
        node.sync();
        config.directory = {{{gate, "", {std::move(zone)}}}, revision};
        gossip = {};
        roster.emplace(config, Recovered{node.disk.records, damaged}, *node.log, *node.writes, gossip);
    }

    void append(Bytes payload) {
        node.append({.payload = std::move(payload)});
        node.sync();
        const LogIndex index = node.log->tip().index;
        roster->on_entry(index, node.log->entry_store().peek(index).value());
    }

    void start_late_at(const RosterRig& other) {
        node.log->jump_to(other.node.log->tip());
        node.log->start_at_present();
        roster->watch().look();
    }

    void hear(const RosterRig& other, bool with_records = true) {
        for (const auto& [key, notice] : other.gossip.notices()) {
            if (with_records || AdminWatch::is_its(key)) {
                roster->hear(notice);
            }
        }
    }

    // Nothing if it does not name the gate.
    [[nodiscard]] std::optional<Verdict> reading(Entry entry) const {
        roster->judge(entry);
        return std::ranges::count(entry.targets, gate) > 0 ? std::optional{entry.verdict} : std::nullopt;
    }

    NodeConfig config{.id = gate, .credentials = {public_key_of(authority)}};
    LogRig node;
    GossipStore gossip;
    std::optional<NodeRoster> roster;
};

class RosterAtNode : public testing::Test, protected RosterRig {
protected:
    // The gate moves north at index 2 of 3.
    RosterAtNode() {
        whole.boot();
        for (const Bytes& payload : {bytes_of("first"), move_to("north"), bytes_of("third")}) {
            whole.append(payload);
        }
    }

    void make_folder_of_format_2() {
        node.grow_to(5);
        BitWriter version;
        version.bits(2, 16);
        std::ranges::copy(version.bytes(), node.disk.records.at("identity").begin());
    }

    // As release 2.0.0 saved a move from south to north after entry 5, with the stamps between which it came.
    void save_carried_move(std::optional<std::pair<Stamp, Stamp>> between) {
        node.grow_to(5);
        BitWriter out;
        const auto write_spell = [&](const char* zone, std::initializer_list<Stamp> numbers) {
            out.bits(static_cast<std::uint64_t>(gate), node_bits);
            out.blob(bytes_of(zone));
            std::ranges::for_each(numbers,
                                  [&](Stamp number) { out.number(static_cast<std::uint64_t>(number)); });
        };
        out.number(2);
        write_spell("south", {0, 1, 1, 6});
        between ? write_spell("north", {5, between->first + 1, between->second + 1, 0})
                : write_spell("north", {5, 0, 0, 0, 900});
        out.flag(false);
        node.disk.records["zones"] = std::move(out).take();
    }

    RosterRig whole;
};

TEST_F(RosterAtNode, AStoredCommandStaysOverriddenWhereAChangeBroughtItBehindAnUrgentOne) {
    boot();
    append(bytes_of("first"));
    append(sign_amendments(RosterLog{config}, {{{gate, "", {"north"}}}}, {}, authority).at(0));
    Entry by_id{.index = 3, .targets = {gate}, .passed_by = {code_of("north")}};
    EXPECT_EQ(reading(by_id), Verdict::overridden);
    by_id.passed_by = {code_of("east")};
    EXPECT_EQ(reading(by_id), Verdict::applies);
    Entry to_north = to_zone("north", 3);
    to_north.passed_by = {code_of("south")};
    EXPECT_EQ(reading(to_north), Verdict::overridden);
    to_north.roster_number = 1;
    EXPECT_EQ(reading(to_north), Verdict::applies);
    EXPECT_EQ(may_share_a_target(roster.value(), {.index = 1, .targets = {gate}}, to_north), true);
    EXPECT_EQ(may_share_a_target(roster.value(), {.index = 1, .targets = {NodeId{8}}}, to_north), false);
}

TEST_F(RosterAtNode, ALateStartKnowsItsZonesOnlyOnceItsDigestMatches) {
    boot();
    start_late_at(whole);
    EXPECT_FALSE(roster->can_tell(to_zone("south", 4)));
    EXPECT_EQ(reading(to_zone("south", 4)), Verdict::unknown);
    EXPECT_TRUE(roster->can_tell(sent_to({gate})));
    whole.hear(*this);
    hear(whole, false);
    roster->watch().look();
    EXPECT_FALSE(roster->can_tell(to_zone("south", 4)));
    hear(whole);
    boot();
    EXPECT_EQ(reading(to_zone("south", 4)), std::nullopt);
    EXPECT_EQ(reading(to_zone("north", 4)), Verdict::applies);
}

TEST_F(RosterAtNode, AnAnswerOfAnotherLogProvesNothing) {
    boot();
    start_late_at(whole);
    RosterRig stray;
    stray.boot();
    stray.node.grow_to(3, "drill");
    stray.hear(*this);
    ASSERT_FALSE(stray.gossip.notices().begin()->second.body.empty());
    hear(stray);
    EXPECT_TRUE(roster->watch().may_lack_some());
}

TEST_F(RosterAtNode, ANoticeNeverCountsAgainstTheNodesOwnLog) {
    boot();
    append(bytes_of("one"));
    hear(whole);
    EXPECT_EQ(roster->history().number(), 0U);
    append(bytes_of("two"));
    hear(whole);
    boot();
    EXPECT_EQ(reading(to_zone("south", 3)), Verdict::applies);
    EXPECT_TRUE(gossip.notices().empty());
}

TEST_F(RosterAtNode, AMoveThatWasCarriedKeepsItsDates) {
    save_carried_move({{100, 200}});
    for (const bool damaged : {false, true}) {
        boot("north", 1, damaged);
        EXPECT_EQ(reading(to_zone("south", 5)), Verdict::applies);
        EXPECT_EQ(reading(to_zone("south", 6)), std::nullopt);
        EXPECT_EQ(reading(to_zone("north", 5, 300)), std::nullopt);
        EXPECT_EQ(reading(to_zone("north", 6, 99)), std::nullopt);
        EXPECT_EQ(reading(to_zone("north", 6, 199)), Verdict::unknown);
        EXPECT_EQ(reading(to_zone("north", 6, 200)), Verdict::applies);
    }
}

TEST_F(RosterAtNode, AMoveThatHadNoDateYetIsInDoubtUntilTheRosterIsRestated) {
    save_carried_move(std::nullopt);
    boot("north", 1);
    append(bytes_of("sixth"));
    EXPECT_TRUE(roster->awaits_restatement());
    append(move_to("north", true));
    EXPECT_FALSE(roster->awaits_restatement());
    EXPECT_EQ(reading(to_zone("south", 5)), Verdict::applies);
    EXPECT_EQ(reading(to_zone("north", 6, 5000)), Verdict::unknown);
    EXPECT_EQ(reading(to_zone("north", 8, 5000)), Verdict::applies);
}

TEST_F(RosterAtNode, AUnitThatMayHaveBeenCarriedAndLostItsRecordTakesNoOldCommand) {
    node.grow_to(5);
    for (const bool damaged : {true, false}) {
        boot("north", 1, damaged);
        EXPECT_EQ(reading(to_zone("north", 1, 50)), Verdict::unknown);
    }
}

TEST_F(RosterAtNode, NothingIsInDoubtUnderTheFirstRosterOrInAFolderThatKeptNoRecord) {
    boot("north", 0, true);
    EXPECT_EQ(reading(to_zone("north", 1, 50)), Verdict::applies);
    make_folder_of_format_2();
    boot("north", 1);
    EXPECT_EQ(reading(to_zone("north", 1, 50)), Verdict::applies);
}

TEST_F(RosterAtNode, AConsoleWithAStaleBundleGuessesAtNothingUntilTheRosterIsRestated) {
    RosterRig newer;
    newer.boot("north", 2);
    boot("south", 1);
    hear(newer);
    boot("south", 1);
    const auto refuses = [&](Submission submission) {
        return address_command(submission, *roster, *node.log).has_value();
    };
    const std::vector<Submission> by_roster{
        {.zone = "south"}, {.targets = {gate}, .by_name = true}, {.targets = {gate}, .if_quiet_since = 0}};
    EXPECT_TRUE(std::ranges::all_of(by_roster, refuses));
    EXPECT_FALSE(refuses({.targets = {gate}}) || refuses({.if_quiet_since = 0, .subject = "sector"}));
    append(move_to("south", true));
    EXPECT_TRUE(std::ranges::none_of(by_roster, refuses));
}

// To that release, these were two zones.
TEST_F(RosterAtNode, AFolderOfAnEarlierReleaseKeepsItsTargetsAndJoinsTheFoldedZone) {
    const std::string former = former_name("FOR\u00caT");
    const std::string folded = plain_name(former);
    make_folder_of_format_2();
    boot(former);
    EXPECT_TRUE(roster->is_target(to_zone(former, 5), gate));
    EXPECT_FALSE(roster->is_target(to_zone(folded, 5), gate));
    EXPECT_TRUE(roster->is_target(to_zone(folded, 6, 50), gate));
    EXPECT_THAT(roster->history().members(folded), testing::ElementsAre(gate));
}

TEST_F(RosterAtNode, AClaimOfAnEarlierReleaseStillBreaksAConditionAndIsStillFound) {
    const std::string typed = "\u00c9cluse";
    boot();
    const auto claim = [&](LogIndex since) {
        Submission submission{.if_quiet_since = since, .subject = typed};
        EXPECT_EQ(address_command(submission, *roster, *node.log), std::nullopt);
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
    ASSERT_EQ(search.advance(*node.log, *roster), EntrySearch::Progress::finished);
    EXPECT_THAT(search.found(), testing::ElementsAre(4, 3, 2, 1));
}

TEST_F(RosterAtNode, OpenBugAListOfAnEarlierReleaseIsFoundByAZoneWhoseNameHadNoRoom) {
    boot("south");
    node.append({.payload = bytes_of("close"),
                 .targets = {gate},
                 .by_name = true,
                 .wording = Wording{.zones = {"north"}, .members = {gate}}});
    node.sync();
    EntrySearch search{{.zone = "south"}, 1, 1, 9};
    ASSERT_EQ(search.advance(*node.log, *roster), EntrySearch::Progress::finished);
    // known issue: log-to-zone
    expect_open_bug([&] { EXPECT_THAT(search.found(), testing::ElementsAre(1)); });
}

}  // namespace
}  // namespace emberline
