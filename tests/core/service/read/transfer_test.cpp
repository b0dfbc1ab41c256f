#include "core/service/read/transfer.h"

#include <gmock/gmock.h>

#include "core/base/require.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<Entry> export_log(const LogRig& node) {
    SavedLog log{node.config, {node.disk.records}, node.disk};
    std::vector<Entry> entries;
    for (LogIndex index = log.first_index(); index <= log.delivered(); ++index) {
        entries.push_back(log.entry(index));
    }
    return entries;
}

void import_log(LogRig& node, const std::vector<Entry>& entries, MeshId source = MeshId{1}) {
    LogImport import{node.config, {node.disk.records}, node.disk, source};
    WriteBatch batch;
    for (const Entry& entry : entries) {
        import.add(entry, batch);
    }
    import.finish(batch);
    node.disk.save(batch);
    node.boot();
    node.sync();
}

TEST(LogImport, IsDeliveredOnlyOnceTheMeshsNextEntryChainsOntoIt) {
    LogRig mesh;
    LogRig node;
    mesh.append(sent_to({NodeId{7}}));
    mesh.append(sent_to({NodeId{7}}, 0));
    mesh.grow_to(3000);
    import_log(node, export_log(mesh));
    mesh.grow_to(3010);
    node.log->jump_to(mesh.log->tip());
    node.sync();
    EXPECT_EQ(node.log->delivered(), 0U);
    EXPECT_FALSE(node.log->has_entry(1));

    EXPECT_EQ(node.refill(mesh), 10U);
    EXPECT_EQ(node.delivered(), mesh.delivered());
    EXPECT_TRUE(node.log->is_whole());
}

TEST(LogImport, IsNotGivenUpForAnOrderToStartAtThePresent) {
    for (const bool is_ordered_first : {true, false}) {
        LogRig mesh;
        LogRig node;
        mesh.grow_to(50);
        node.disk.save(is_ordered_first ? late_start_order() : WriteBatch{});
        import_log(node, export_log(mesh));
        node.disk.save(is_ordered_first ? WriteBatch{} : late_start_order());
        node.boot();
        mesh.grow_to(is_ordered_first ? 60 : 50);
        node.log->jump_to(mesh.log->tip());
        node.refill(mesh);
        EXPECT_EQ(node.delivered(), mesh.delivered());
    }
}

TEST(LogImport, ServesANodeThatWasRefillingAndFellBehindWhileStopped) {
    LogRig mesh;
    LogRig node;
    mesh.grow_to(500);
    node.log->jump_to(mesh.log->tip());
    node.grow_to(600);
    mesh.grow_to(900);
    import_log(node, export_log(mesh));
    EXPECT_EQ(node.log->delivered(), 600U);
    node.log->jump_to(mesh.log->tip());
    EXPECT_EQ(node.refill(mesh), 0U);
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

TEST(LogImport, ACopyOfAForkIsSetAsideWithoutADelivery) {
    for (const LogIndex copied : {20, 30, 40}) {
        LogRig mesh;
        LogRig fork;
        LogRig node;
        mesh.grow_to(30);
        fork.grow_to(5);
        fork.grow_to(copied, "forked");
        import_log(node, export_log(fork));
        node.log->jump_to(mesh.log->tip());
        node.refill(mesh);
        EXPECT_TRUE(node.log->filler().has_rejected_copy());
        EXPECT_EQ(node.delivered(), mesh.delivered());
    }
}

TEST(LogImport, NamesWhatIsWrongWithACopy) {
    LogRig mesh;
    LogRig node;
    mesh.grow_to(5);
    std::vector<Entry> copy = export_log(mesh);
    const auto import = [&] { import_log(node, copy); };
    EXPECT_THAT([&] { import_log(node, copy, MeshId{2}); },
                ThrowsMessage<InputError>(HasSubstr("another mesh")));
    copy[3].payload = bytes_of("open gate 7");
    EXPECT_THAT(import, ThrowsMessage<InputError>(HasSubstr("entry 4 does not match")));
    copy.erase(copy.begin() + 2);
    EXPECT_THAT(import, ThrowsMessage<InputError>(HasSubstr("where entry 3 should")));
    node.grow_to(1, "forked");
    EXPECT_THAT(import, ThrowsMessage<InputError>(HasSubstr("at entry 1, this copy differs")));
}

TEST(Successor, CarriesTheOldLogOnUnderItsOwnHashes) {
    LogRig old;
    old.grow_to(40);
    LogChain chain{MeshId{1}, MeshId{2}};
    for (const Entry& entry : export_log(old)) {
        chain.add(entry);
    }
    const NodeConfig config{.id = NodeId{7}, .mesh = MeshId{2}, .inheritance = chain.inheritance()};
    LogRig chosen{config};
    LogRig other{config};
    old.grow_to(45);
    import_log(chosen, export_log(old));
    EXPECT_TRUE(chosen.log->is_whole());
    EXPECT_FALSE(other.log->is_whole());

    chosen.grow_to(41, "new");
    other.grow_to(41, "new");
    EXPECT_EQ(other.refill(chosen), 40U);
    EXPECT_EQ(other.delivered(), chosen.delivered());
    EXPECT_EQ(other.log->entry(40).value().payload, old.log->entry(40).value().payload);
    EXPECT_NE(other.log->entry(40).value().hash, old.log->entry(40).value().hash);
}

}  // namespace
}  // namespace emberline
