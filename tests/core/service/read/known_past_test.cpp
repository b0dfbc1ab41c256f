#include "core/service/read/known_past.h"

#include <gmock/gmock.h>

#include "core/port/crypto.h"
#include "core/service/command/standings.h"
#include "core/service/read/saved_reader.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId gate{7};
constexpr NodeId other_gate{8};
constexpr SigningKey authority{3};

// Each entry's stamp is ten times its index, and any pause.
struct StandingRig {
    LogIndex give(Stamp at, Entry entry = {.targets = {gate}}) {
        entry.payload = bytes_of("move");
        entry.stamp = static_cast<Stamp>(10 * (node.log->tip().index + 1)) + pause;
        entry.span = Span{at, at};
        entry.topic = "gate";
        Draft draft = seal(entry);
        node.log->append(NodeId{1},
                         {.stamp = entry.stamp, .kind = draft.kind, .body = std::move(draft.body)});
        node.sync();
        return node.log->tip().index;
    }

    [[nodiscard]] Entry judged(LogIndex index) {
        GossipStore gossip;
        const NodeRoster roster{config, Recovered{node.disk.records}, *node.log, *node.writes, gossip};
        const service::KnownPast past{config, *node.log, roster};
        Entry entry = open_entry(index, node.log->entry_store().read(index).value());
        Standings{past}.judge(entry);
        return entry;
    }

    NodeConfig config{.id = gate,
                      .role = Role::console,
                      .credentials = {public_key_of(authority)},
                      .directory = {{{gate, "", {"north"}}, {other_gate, "", {"north"}}}}};
    LogRig node;
    Stamp pause = 0;
};

class KnownPast : public testing::Test, protected StandingRig {
protected:
    KnownPast() { node.grow_to(100); }
};

TEST_F(KnownPast, AnOlderCommandStaysSupersededThroughARestartAndARefill) {
    const LogIndex later = give(1000);
    node.grow_to(3000);
    const LogIndex older = give(500, {.zone = ZoneAddress{"north", 2}});
    node.boot();
    EXPECT_THAT(judged(older).superseded_at, ElementsAre(gate));
    StandingRig wiped;
    wiped.node.log->jump_to(node.log->tip());
    wiped.node.refill(node);
    EXPECT_EQ(wiped.judged(older), judged(older));
    EXPECT_THAT(judged(older).superseded_by, ElementsAre(later));
    EXPECT_FALSE(judged(older).may_be_superseded);
}

TEST_F(KnownPast, OnlyTheGapsBeforeAnEntryVoidWhatWasFoundOfIt) {
    GossipStore gossip;
    const NodeRoster roster{config, Recovered{node.disk.records}, *node.log, *node.writes, gossip};
    const service::KnownPast past{config, *node.log, roster};
    const std::uint64_t before = past.knowledge(50);
    node.grow_to(110);
    node.log->entry_store().mark_damaged(60);
    EXPECT_EQ(past.knowledge(50), before);
    node.log->entry_store().mark_damaged(40);
    EXPECT_NE(past.knowledge(50), before);
}

TEST_F(KnownPast, AnExportFromAFolderWithDamagedRecordsStillSaysWhereAnEntryIsSuperseded) {
    give(1000);
    const LogIndex older = give(500);
    for (const bool is_damaged : {false, true}) {
        SavedLog saved{node.config, {node.disk.records, is_damaged}, node.disk};
        ASSERT_EQ(saved.is_salvaged(), is_damaged);
        EXPECT_THAT(SavedReader(config, {}, saved).read(older).entry.superseded_at, ElementsAre(gate))
            << is_damaged;
    }
}

TEST_F(KnownPast, ARepeatAndAnOverriddenCommandSupersedeNothing) {
    const Entry keyed{.targets = {gate}, .retry_tag = packed({.hash = 5})};
    give(100, keyed);
    ASSERT_EQ(node.log->entry(give(1000, keyed)).value().verdict, Verdict::repeat);
    ASSERT_EQ(node.log->entry(give(1000, {.targets = {gate}, .if_quiet_since = 1})).value().verdict,
              Verdict::overridden);
    EXPECT_THAT(judged(give(500)).superseded_at, IsEmpty());
}

TEST_F(KnownPast, TriesWithTokensAreOneCommandOnlyIfTheirGiversAgree) {
    const auto verdict_with = [&](std::optional<Giver> giver) {
        const Entry keyed{
            .targets = {gate}, .retry_tag = packed({.hash = 5, .is_short = true}), .giver = giver};
        return node.log->entry(give(100, keyed)).value().verdict;
    };
    EXPECT_EQ(verdict_with(Giver{1, 1, true}), Verdict::applies);
    EXPECT_EQ(verdict_with(Giver{1, 2, true}), Verdict::applies);
    EXPECT_EQ(verdict_with(Giver{1, 2, true}), Verdict::repeat);
    EXPECT_EQ(verdict_with(std::nullopt), Verdict::repeat);
}

TEST_F(KnownPast, ARelayJudgesAZonesCommandForItselfAndDoubtsTheOtherMembersOnlyIfItHasARival) {
    config.role = Role::relay;
    config.directory.units.pop_back();
    EXPECT_FALSE(judged(give(100, {.zone = ZoneAddress{"north", 2}})).may_be_superseded);
    give(1000, {.targets = {gate, other_gate}});
    const Entry older = judged(give(500, {.zone = ZoneAddress{"north", 2}}));
    EXPECT_THAT(older.superseded_at, ElementsAre(gate));
    EXPECT_TRUE(older.may_be_superseded);
}

TEST_F(KnownPast, AConsoleThatRefillsJudgesWhatWasGivenAfterItsGap) {
    StandingRig wiped;
    wiped.node.log->bound_tip(1000);
    wiped.pause = 1000;
    wiped.node.log->jump_to(node.log->tip());
    EXPECT_FALSE(wiped.judged(wiped.give(1500)).may_be_superseded);
    EXPECT_THAT(wiped.judged(wiped.give(1400)).superseded_by, ElementsAre(101));
    const LogIndex old = wiped.give(500, {.targets = {other_gate}});
    EXPECT_TRUE(wiped.judged(old).may_be_superseded);
    wiped.node.refill(node);
    EXPECT_FALSE(wiped.judged(old).may_be_superseded);
}

TEST_F(KnownPast, ALateStarterKnowsThatACommandWithANewerTokenIsNoRetry) {
    StandingRig late;
    late.node.log->bound_tip(1000);
    late.node.log->jump_to(node.log->tip());
    late.node.log->start_at_present();
    late.node.grow_to(110);
    const auto verdict_of = [&](Stamp at, bool is_token) {
        const Giver giver{1, static_cast<std::uint32_t>(at), is_token};
        const Entry keyed{.targets = {gate}, .retry_tag = packed({.hash = giver.count}), .giver = giver};
        return late.node.log->entry(late.give(at, keyed)).value().verdict;
    };
    EXPECT_EQ(verdict_of(1010, true), Verdict::unknown);
    EXPECT_EQ(verdict_of(1100, true), Verdict::applies);
    EXPECT_EQ(verdict_of(1101, false), Verdict::unknown);
}

TEST_F(KnownPast, OnlyTheAuthoritysRecordAtItsPlaceBeginsAnIncident) {
    node.append({.payload = sign_admin_record(SigningKey{4}, NewIncident{100})});
    node.append({.payload = sign_admin_record(authority, NewIncident{100})});
    EXPECT_THAT(judged(give(500)).superseded_at, IsEmpty());
    node.append({.payload = sign_admin_record(authority, NewIncident{103})});
    EXPECT_THAT(judged(give(600)).superseded_by, ElementsAre(104));
}

TEST_F(KnownPast, AnInheritedCommandKeepsItsFateAndSupersedesNoneOfTheSuccessors) {
    give(1000);
    const LogIndex older = give(500);
    config.inheritance.entries = older;
    EXPECT_THAT(judged(older).superseded_at, ElementsAre(gate));
    EXPECT_THAT(judged(give(20)).superseded_at, IsEmpty());
}

TEST_F(KnownPast, ACommandFromBeforeASuccessorBeganIsSuperseded) {
    config.inheritance.entries = give(1000);
    EXPECT_THAT(judged(give(0)).superseded_at, ElementsAre(gate));
}

}  // namespace
}  // namespace emberline
