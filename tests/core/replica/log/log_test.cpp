#include <gmock/gmock.h>

#include "core/base/require.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr NodeId gate{7};
constexpr NodeId siren{8};

TEST(Log, DeliversOnlyWhatIsSaved) {
    LogRig node;
    node.append({.payload = bytes_of("close gate 7")});
    node.log->step();
    EXPECT_EQ(node.log->take_delivered(), std::nullopt);
    EXPECT_EQ(node.log->entry(1), std::nullopt);

    node.sync();
    EXPECT_EQ(node.log->take_delivered(), (IndexRange{1, 1}));
    EXPECT_EQ(node.log->take_delivered(), std::nullopt);
    EXPECT_EQ(node.log->entry(1).value().payload, bytes_of("close gate 7"));
}

TEST(Log, RestartsFromItsSavedPrefixWithoutReadingIt) {
    LogRig node;
    node.grow_to(5000);
    node.append({.payload = bytes_of("never synced")});
    node.disk.reads = 0;
    node.boot();
    node.sync();
    EXPECT_EQ(node.disk.reads, 0U);
    EXPECT_EQ(node.log->tip().index, 5000U);
    EXPECT_EQ(node.log->take_delivered(), std::nullopt);
    node.grow_to(5001);
    EXPECT_EQ(node.log->take_delivered(), (IndexRange{5001, 5001}));
}

TEST(Log, HoldsLiveEntriesBackUntilEveryGapBeforeThemIsRefilled) {
    LogRig mesh;
    LogRig node;
    for (const LogIndex checkpoint : {10, 30}) {
        mesh.grow_to(checkpoint);
        node.log->jump_to(mesh.log->tip());
        node.grow_to(checkpoint + 5);
    }
    mesh.grow_to(35);
    node.boot();
    EXPECT_EQ(node.log->first_gap(), (IndexRange{1, 10}));
    EXPECT_FALSE(node.log->is_whole());

    for (LogIndex index = 10; index > 1; --index) {
        node.fetch(index, mesh);
        EXPECT_TRUE(node.log->has_entry(index));
    }
    node.sync();
    EXPECT_EQ(node.log->delivered(), 0U);
    node.fetch(1, mesh);
    node.sync();
    EXPECT_EQ(node.log->delivered(), 15U);

    EXPECT_EQ(node.refill(mesh), 15U);
    EXPECT_EQ(node.delivered(), mesh.delivered());
    EXPECT_TRUE(node.log->is_whole());
}

TEST(Log, IgnoresEntriesPastTheWindow) {
    LogRig mesh;
    LogRig node;
    mesh.grow_to(1000);
    node.log->jump_to(mesh.log->tip());
    node.fetch(refill_window, mesh);
    node.fetch(refill_window + 1, mesh);
    EXPECT_TRUE(node.log->has_entry(refill_window));
    EXPECT_FALSE(node.log->has_entry(refill_window + 1));
}

TEST(Log, FetchesASpoiltEntryAgain) {
    LogRig mesh;
    LogRig node;
    mesh.grow_to(3);
    node.log->jump_to(mesh.log->tip());
    Bytes spoilt = mesh.log->packed_entry(1).value();
    spoilt.back() ^= 1U;
    node.log->hear_entry(1, spoilt);
    EXPECT_FALSE(node.log->has_entry(1));
    node.refill(mesh);
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

TEST(Log, DeliversNothingMoreWhenARefillDoesNotChainOntoItsPrefix) {
    LogRig mesh;
    LogRig node;
    mesh.grow_to(9);
    node.grow_to(4, "forked");
    node.log->jump_to(mesh.log->tip());
    node.fetch(5, mesh);
    node.fetch(5, mesh);
    node.sync();
    EXPECT_EQ(node.log->contradicted(), node.log->state().judged);
    EXPECT_FALSE(node.log->is_whole());
    EXPECT_EQ(node.log->delivered(), 4U);

    node.log->halt_for(NodeId{9}, 4);
    node.log->hear_tip(NodeId{9}, mesh.log->tip());
    EXPECT_TRUE(node.log->is_halted());
}

TEST(Log, NoGarbageIsDeliveredOrHaltsIt) {
    LogRig mesh;
    LogRig node;
    mesh.grow_to(9);
    node.log->jump_to(mesh.log->tip());
    for (unsigned width = 0; width < packed_stamp_bits_max; ++width) {
        node.log->hear_entry(1,
                             pack({.console = NodeId{1}, .stamp = Stamp{1} << width, .body = Bytes(9, 7)}));
    }
    node.refill(mesh);
    EXPECT_FALSE(node.log->is_halted());
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

TEST(Log, ServesItsPastAfterALeapOnlyOnceAFetchedEntryHasFollowedIt) {
    LogRig mesh;
    mesh.grow_to(9);
    for (const bool is_sound : {false, true}) {
        LogRig node;
        node.grow_to(4, is_sound ? "command" : "drill");
        node.log->doubt_past();
        node.log->jump_to(mesh.log->tip());
        EXPECT_EQ(node.log->packed_entry(4), std::nullopt);
        node.sync();
        node.boot();
        EXPECT_EQ(node.log->packed_entry(1), std::nullopt);
        node.fetch(5, mesh);
        EXPECT_EQ(node.log->has_entry(1), is_sound);
        EXPECT_EQ(node.log->has_entry(4), is_sound);
    }
}

TEST(Log, TellsWhetherANeighboursTipDiffersAndStaysHaltedThroughARestart) {
    LogRig neighbour;
    LogRig node;
    neighbour.grow_to(2);
    node.grow_to(6);
    EXPECT_EQ(node.log->hear_tip(NodeId{9}, neighbour.log->tip()), Match::same);
    EXPECT_EQ(node.log->hear_tip(NodeId{9}, {.index = 50, .hash = 1}), Match::unknown);
    EXPECT_FALSE(node.log->is_halted());

    neighbour.grow_to(4, "forked");
    EXPECT_EQ(node.log->hear_tip(NodeId{9}, neighbour.log->tip()), Match::different);
    node.log->halt_for(NodeId{9}, 4);
    node.grow_to(8);
    node.boot();
    node.grow_to(10);
    EXPECT_EQ(node.log->state().fork, (Fork{4, NodeId{9}}));
    EXPECT_EQ(node.log->delivered(), 6U);
    EXPECT_FALSE(node.log->is_whole());
    EXPECT_EQ(node.log->packed_entry(1), std::nullopt);
}

TEST(Log, AWorkingOrderEndsAHaltOnANeighboursWordButNoOther) {
    LogRig node;
    node.grow_to(6);
    node.log->halt_for(NodeId{9}, 4);
    node.log->stand_by(3);
    EXPECT_TRUE(node.log->is_halted());
    node.log->stand_by(4);
    EXPECT_FALSE(node.log->is_halted());

    node.log->halt_for(NodeId{9}, 4);
    node.log->jump_to({6, ~node.log->tip().hash});
    node.log->stand_by(6);
    EXPECT_TRUE(node.log->is_halted());
}

TEST(Log, GoesOnOnceTheNeighbourThatDifferedHasThisLog) {
    LogRig node;
    node.grow_to(6);
    node.log->halt_for(NodeId{9}, 4);
    node.log->hear_tip(NodeId{9}, {});
    node.log->hear_tip(NodeId{8}, node.log->tip());
    node.grow_to(8);
    ASSERT_TRUE(node.log->is_halted());

    node.log->hear_tip(NodeId{9}, node.log->tip());
    node.grow_to(9);
    node.boot();
    EXPECT_FALSE(node.log->is_halted());
    EXPECT_EQ(node.log->delivered(), 9U);
}

TEST(Log, RefillsARunOfDamageAndDeliversOnMeanwhile) {
    LogRig mesh;
    LogRig node;
    mesh.grow_to(25);
    node.grow_to(20);
    node.disk.entries.erase(node.disk.entries.find(5), node.disk.entries.find(10));
    EXPECT_EQ(node.log->entry(7), std::nullopt);
    EXPECT_EQ(node.log->first_gap(), (IndexRange{5, 9}));
    EXPECT_FALSE(node.log->is_whole());

    node.grow_to(25);
    EXPECT_EQ(node.log->delivered(), 25U);
    node.refill(mesh);
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

TEST(Log, TakesAGapRatherThanFillMemoryWhileItsDiskFails) {
    LogRig mesh;
    LogRig node;
    mesh.grow_to(Caps{}.unsaved_entries + 100);
    for (const Entry& entry : mesh.delivered()) {
        node.append(entry);
    }
    node.log->step();
    node.writes->on_failed(node.writes->take_batch().value().id);
    EXPECT_EQ(node.writes->unsaved_entries(), Caps{}.unsaved_entries);
    EXPECT_EQ(node.log->delivered(), 0U);
    EXPECT_EQ(node.log->first_gap(), std::nullopt);

    EXPECT_EQ(node.refill(mesh), 100U);
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

TEST(Log, AfterLosingRecordsKeepsItsEntriesButTrustsThemOnlyOnceTheMeshAgrees) {
    LogRig mesh;
    LogRig node;
    mesh.grow_to(310);
    node.grow_to(300);
    node.disk.records["order/anything"] = {1};
    node.boot(true);
    node.sync();
    EXPECT_FALSE(node.disk.records.contains("order/anything"));
    EXPECT_EQ(node.log->delivered(), 0U);

    node.log->jump_to(mesh.log->tip());
    EXPECT_EQ(node.refill(mesh), 10U);
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

TEST(Log, RefusesAFolderOfAnotherFormatMeshOrNode) {
    LogRig node;
    node.grow_to(1);
    const auto boot = [&] { node.boot(); };
    node.config.id = NodeId{8};
    EXPECT_THAT(boot, ThrowsMessage<InputError>(HasSubstr("belongs to node 7")));
    node.config.mesh = MeshId{2};
    EXPECT_THAT(boot, ThrowsMessage<InputError>(HasSubstr("belongs to mesh")));
    node.disk.records.at("identity").front() = 99;
    EXPECT_THAT(boot, ThrowsMessage<InputError>(HasSubstr("disk format 99")));
}

TEST(Conditions, ARefilledEntryIsJudgedAgainALittleAtATime) {
    constexpr LogIndex conditional = 5 * entries_read_at_once_max;
    LogRig mesh;
    mesh.append(sent_to({gate}));
    mesh.grow_to(conditional - 1);
    mesh.append(sent_to({gate}, 0));
    mesh.sync();
    LogRig node;
    node.disk = mesh.disk;
    node.disk.entries.erase(conditional);
    node.boot();
    EXPECT_EQ(node.log->entry(conditional), std::nullopt);
    node.refill(mesh);

    node.disk.reads = 0;
    EXPECT_EQ(node.log->entry(conditional), std::nullopt);
    do {
        EXPECT_LE(std::exchange(node.disk.reads, 0), entries_read_at_once_max + 10);
        node.log->step();
    } while (node.disk.sync(*node.writes));
    EXPECT_EQ(node.log->entry(conditional).value().verdict, Verdict::overridden);
}

TEST(Conditions, TheFirstOfTwoRacingOperatorsWins) {
    LogRig node;
    node.append(sent_to({gate}));
    node.append(sent_to({siren}));
    node.append(sent_to({gate}, 1));
    node.sync();
    node.boot();
    node.append(sent_to({gate}, 1));
    node.append(sent_to({gate, siren}, 4));
    node.sync();
    EXPECT_EQ(node.log->entry(3).value().verdict, Verdict::applies);
    EXPECT_EQ(node.log->entry(4).value().verdict, Verdict::overridden);
    EXPECT_EQ(node.log->entry(5).value().verdict, Verdict::applies);
}

TEST(Conditions, ALateStarterJudgesOnlyWhatItsHistoryProves) {
    LogRig mesh;
    LogRig node;
    mesh.grow_to(100);
    node.log->start_at_present();
    node.sync();
    node.boot();
    node.log->jump_to(mesh.log->tip());
    node.append(sent_to({gate}, 99));
    node.append(sent_to({siren}, 100));
    node.append(sent_to({gate}, 50));
    node.sync();
    EXPECT_EQ(node.log->take_delivered(), (IndexRange{101, 103}));
    EXPECT_EQ(node.log->entry(101).value().verdict, Verdict::unknown);
    EXPECT_EQ(node.log->entry(102).value().verdict, Verdict::applies);
    EXPECT_EQ(node.log->entry(103).value().verdict, Verdict::overridden);
    EXPECT_EQ(node.log->entry(100), std::nullopt);
    EXPECT_FALSE(node.log->is_whole());
}

TEST(LogRefill, EntriesThatFailedToReadAreTakenBackOnceAWriteWorks) {
    LogRig node;
    node.grow_to(20);
    auto kept = std::exchange(node.disk.entries, {});
    EXPECT_EQ(node.log->entry(7), std::nullopt);
    node.log->step();
    node.disk.entries = std::move(kept);
    node.sync();
    EXPECT_TRUE(node.log->is_whole());
}

TEST(LogRefill, DeliversNoPartOfAPackBeforeItsSignature) {
    LogRig mesh;
    LogRig node;
    mesh.append({.payload = bytes_of("alone")});
    mesh.append({.payload = bytes_of("one"), .proof = {ProofKind::in_pack}});
    mesh.append({.payload = bytes_of("two"), .proof = {ProofKind::signature, Bytes(64)}});
    mesh.sync();
    node.log->jump_to(mesh.log->tip());
    node.fetch(1, mesh);
    node.fetch(2, mesh);
    node.sync();
    EXPECT_EQ(node.log->delivered(), 1U);
    node.refill(mesh);
    EXPECT_EQ(node.log->delivered(), 3U);
}

TEST(LogRefill, ARestartTakesBackEntriesThatTheDiskGivesAgain) {
    LogRig node;
    node.grow_to(20);
    auto kept = std::exchange(node.disk.entries, {});
    EXPECT_EQ(node.log->entry(7), std::nullopt);
    node.sync();
    node.boot();
    EXPECT_FALSE(node.log->is_whole());
    node.disk.entries = std::move(kept);
    node.boot();
    EXPECT_TRUE(node.log->is_whole());
    EXPECT_EQ(node.delivered().size(), 20U);
}

TEST(LateStart, TheOrderIsSpentOnce) {
    LogRig mesh;
    LogRig node;
    mesh.grow_to(100);
    node.log->jump_to(mesh.log->tip());
    node.log->start_at_present();
    node.sync();
    node.boot();
    mesh.grow_to(120);
    node.log->jump_to(mesh.log->tip());
    EXPECT_EQ(node.refill(mesh), 20U);
    EXPECT_EQ(node.log->first_index(), 101U);
    EXPECT_EQ(node.log->delivered(), 120U);
}

}  // namespace
}  // namespace emberline
