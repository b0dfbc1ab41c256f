// How any node's log judges retries, and subjects whose codes clash.
#include <gmock/gmock.h>

#include "core/service/proof/proof.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

using enum Verdict;
using testing::ElementsAre;

constexpr NodeId gate{7};
constexpr NodeId siren{8};
constexpr NodeId forger{99};

Entry tagged(Entry entry, TryTag tag) {
    entry.retry_tag = packed(tag);
    return entry;
}

Entry about(std::string subject, std::optional<LogIndex> if_quiet_since = {}) {
    return {.payload = bytes_of("take"), .subject = std::move(subject), .if_quiet_since = if_quiet_since};
}

Entry proven(Entry entry, ProofKind kind) {
    set_blank_proof(entry, kind);
    return entry;
}

class Repeat : public testing::Test {
protected:
    Verdict judged(const Entry& entry) {
        node.log->repeats().judge_proofs_with(
            [](const Entry& other) { return other.console == forger ? Finding::forged : Finding::unproven; });
        node.append(entry);
        node.sync();
        return node.log->entry(node.log->tip().index).value().verdict;
    }

    LogRig node;
    const Entry close = tagged(sent_to({gate}), {.hash = 0x123456789ab});
};

TEST_F(Repeat, NamesItsFirstTryAtEveryNodeAndAfterARestart) {
    EXPECT_EQ(judged(close), applies);
    EXPECT_EQ(judged(tagged(close, {.hash = 0x023456789ab})), applies);
    node.boot();
    EXPECT_EQ(judged(close), repeat);
    EXPECT_EQ(judged(tagged(close, shortened(try_tag_of(close).value()))), repeat);
    EXPECT_EQ(node.delivered().back().repeat_of, 1U);
    LogRig empty;
    empty.log->jump_to(node.log->tip());
    empty.refill(node);
    EXPECT_EQ(empty.delivered(), node.delivered());
}

TEST_F(Repeat, OverridesNothingAndIsNotOverridden) {
    const Entry take = tagged(sent_to({gate}, 0), {.hash = 1});
    EXPECT_EQ(judged(take), applies);
    EXPECT_EQ(judged(take), repeat);
    EXPECT_EQ(judged(sent_to({gate}, 1)), applies);
}

TEST_F(Repeat, AForgedEntryIsNoFirstTryAndCancelsNothing) {
    Entry copy = close;
    copy.console = forger;
    judged(copy);
    copy.payload = bytes_of("stop");
    copy.overtaken = {mark_of(try_tag_of(close).value(), close.payload)};
    judged(copy);
    copy.console = NodeId{1};
    judged(proven(copy, ProofKind::macs));
    EXPECT_EQ(judged(close), applies);
    EXPECT_EQ(judged(close), repeat);
    EXPECT_EQ(node.delivered().back().repeat_of, 4U);
}

TEST_F(Repeat, ACopiedTagWhoseProofTheTargetCannotCheckIsNoFirstTry) {
    Entry copy = close;
    copy.targets = {siren};
    judged(proven(copy, ProofKind::macs));
    copy.targets.clear();
    judged(copy);
    EXPECT_EQ(judged(proven(close, ProofKind::macs)), applies);
    const Entry broadcast{.payload = Bytes(200)};
    judged(tagged(broadcast, {.hash = 1}));
    EXPECT_EQ(judged(proven(tagged(broadcast, {.hash = 1, .demands_proof = true}), ProofKind::signature)),
              applies);
}

TEST_F(Repeat, ACopyByNameForOtherTargetsPassesForATryOnlyIfANameHasMoved) {
    std::set<NodeId> renamed;
    node.log->repeats().judge_names_with(
        [&](const Entry& entry) { return renamed.contains(entry.targets.at(0)); });
    std::uint64_t hash = 0;
    const auto verdict_after_copy = [&] {
        Entry entry = tagged(close, {.hash = ++hash, .is_checked = true});
        entry.by_name = true;
        Entry copy = entry;
        copy.targets = {siren};
        copy.roster_number = 1;
        judged(proven(copy, ProofKind::macs));
        return judged(proven(entry, ProofKind::macs));
    };
    EXPECT_EQ(verdict_after_copy(), unknown);
    for (const NodeId unit : {gate, siren}) {
        renamed = {unit};
        EXPECT_EQ(verdict_after_copy(), repeat);
    }
}

TEST_F(Repeat, ATagHoldsOnlyWithItsWords) {
    judged(close);
    Entry other = close;
    other.subject = "road";
    EXPECT_EQ(judged(other), applies);
    other.payload = bytes_of("open");
    EXPECT_EQ(judged(other), applies);
}

TEST_F(Repeat, ANodeThatStartedLateGoesByTheConsolesWordOrSaysUnknown) {
    LogRig mesh;
    mesh.grow_to(5);
    node.log->bound_tip(56);
    node.log->jump_to(mesh.log->tip());
    node.log->start_at_present();
    node.sync();
    node.boot();
    EXPECT_EQ(judged(close), unknown);
    EXPECT_EQ(judged(sent_to({gate}, 5)), unknown);
    Entry checked = tagged(close, {.hash = 1, .is_checked = true});
    checked.unseen = 3;  // from the stamp 80 to 56
    EXPECT_EQ(judged(checked), applies);
    checked = tagged(checked, {.hash = 2, .is_checked = true});
    checked.unseen = 5;  // from 90 to 48
    EXPECT_EQ(judged(checked), unknown);
    EXPECT_EQ(judged(tagged(close, {.hash = 1})), repeat);
    EXPECT_EQ(judged(sent_to({gate})), applies);
}

TEST_F(Repeat, AnUrgentEntryThatMayBeARepeatCancelsNothingForSure) {
    LogRig mesh;
    mesh.grow_to(5);
    node.log->jump_to(mesh.log->tip());
    node.log->start_at_present();
    Entry stop = tagged(close, {.hash = 1});
    stop.payload = bytes_of("stop");
    stop.overtaken = {mark_of(try_tag_of(close).value(), close.payload)};
    ASSERT_EQ(judged(stop), unknown);
    EXPECT_EQ(judged(close), unknown);
}

// The first try had yet to reach the retry's console.
TEST_F(Repeat, ANodeThatSkippedATryWhichTheConsoleNeverHeardDoesNotActOnTheRetry) {
    const Entry each_try = tagged(close, {.hash = 1, .is_checked = true});
    LogRig mesh;
    mesh.append(each_try);
    mesh.sync();
    node.log->jump_to(mesh.log->tip());
    node.log->start_at_present();
    EXPECT_EQ(judged(each_try), unknown);
}

TEST_F(Repeat, DamageChangesNoVerdict) {
    judged(close);
    LogRig damaged;
    damaged.append(close);
    damaged.sync();
    damaged.disk.entries.erase(1);
    for (const Entry& entry : {close, sent_to({gate}, 1)}) {
        judged(entry);
        damaged.append(entry);
    }
    damaged.sync();
    EXPECT_EQ(damaged.log->delivered(), 1U);
    damaged.refill(node);
    EXPECT_EQ(damaged.delivered(), node.delivered());
    damaged.disk.entries.clear();
    EXPECT_EQ(damaged.log->entry(3), std::nullopt);
    damaged.refill(node);
    EXPECT_EQ(damaged.log->entry(3).value().verdict, applies);
    EXPECT_EQ(damaged.delivered(), node.delivered());
}

TEST_F(Repeat, SubjectsWhoseCodesClashDoNotOverrideEachOther) {
    ASSERT_EQ(code_of("sector-56"), code_of("sector-307"));
    judged(about("sector-56"));
    EXPECT_EQ(judged(tagged(about("sector-307", 0), {.hash = 1})), applies);
    for (LogIndex count = 0; count < 3 * entries_read_at_once_max; ++count) {
        judged(about("sector-56"));
    }
    EXPECT_EQ(judged(tagged(about("sector-307", 2), {.hash = 2})), applies);
    judged(about("sector-56"));
    EXPECT_EQ(judged(tagged(about("sector-307", 2), {.hash = 3})), overridden);
}

TEST_F(Repeat, AnEarlierReleasesEntryKeepsTheVerdictThatAClashGaveIt) {
    judged(about("sector-56"));
    EXPECT_EQ(judged(about("sector-307", 0)), overridden);
}

TEST(TryIndex, FindsEveryKeyAcrossPagesVolumesAndARestart) {
    constexpr LogIndex first = (LogIndex{1} << 32U) - 1000;
    constexpr LogIndex count = 70'000;
    const auto hash_of = [](LogIndex number) { return number % (count - 1) * 0x9e3779b1; };
    MemoryDisk disk;
    WriteQueue writes;
    TryIndex index{disk.records, writes};
    for (LogIndex number = 0; number < count; ++number) {
        index.add(hash_of(number), first + number);
    }
    disk.sync(writes);
    const TryIndex again{disk.records, writes};
    for (LogIndex number = 1; number < count - 1; ++number) {
        ASSERT_THAT(again.find(hash_of(number), first + count), ElementsAre(first + number));
    }
    EXPECT_THAT(again.find(0, first + count), ElementsAre(first, first + count - 1));
    EXPECT_THAT(again.find(0, first + count - 1), ElementsAre(first));
    EXPECT_THAT(again.find(0, first + tries_last_entries + 1), ElementsAre(first + count - 1));
}

}  // namespace
}  // namespace emberline
