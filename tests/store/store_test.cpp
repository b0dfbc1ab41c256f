#include "store/store.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <thread>

#include "core/base/random.h"
#include "store/database.h"
#include "store/faulty_disk.h"
#include "support/refusal.h"
#include "support/scratch_folder.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr MeshId mesh{0xabc};
constexpr NodeId node{7};
constexpr std::size_t page = 1024;
constexpr std::size_t sector = 4096;

Bytes entry_at(LogIndex index) {
    return Bytes(100 + index % 150, static_cast<std::uint8_t>(index));
}

WriteBatch batch_of_entries(LogIndex first, LogIndex last) {
    WriteBatch batch{.records = {{"tip", entry_at(last)}}};
    for (LogIndex index = first; index <= last; ++index) {
        batch.entries[index] = entry_at(index);
    }
    return batch;
}

void overwrite(const fs::path& path, std::size_t offset, const std::string& bytes) {
    std::fstream file{path, std::ios::in | std::ios::out | std::ios::binary};
    file.seekp(static_cast<std::streamoff>(offset)) << bytes;
}

std::string content_of(const fs::path& path) {
    std::ifstream file{path, std::ios::binary};
    return {std::istreambuf_iterator<char>{file}, {}};
}

std::size_t entries_in(const Store& store, LogIndex last) {
    std::size_t count = 0;
    for (LogIndex index = 1; index <= last; ++index) {
        count += store.read_entry(index) == entry_at(index) ? 1 : 0;
    }
    return count;
}

class StoreTest : public testing::Test {
protected:
    Store open() { return {folder, mesh, node, std::chrono::milliseconds{}}; }
    // What a kill would leave behind at this moment.
    void keep_crash_image() {
        fs::remove_all(root / "image");
        fs::copy(folder, root / "image");
    }
    void restore_crash_image() {
        fs::remove_all(folder);
        fs::copy(root / "image", folder);
    }
    void damage_newest_write_in_a_power_cut(std::chrono::milliseconds its_sync_takes,
                                            bool is_hurried = false) {
        disk.card.emplace();
        std::size_t newest = 0;
        {
            Store store = open();
            store.write(batch_of_entries(1, 1));
            newest = fs::file_size(folder / "node.db-wal");
            disk.next_sync_takes = its_sync_takes;
            WriteBatch batch = batch_of_entries(2, 2);
            batch.is_hurried = is_hurried;
            store.write(batch);
            disk.is_dead = true;
        }
        disk.is_dead = false;
        disk.card->cut_power();
        disk.card.reset();
        overwrite(folder / "node.db-wal", newest + 100, "damage");
    }

    ScratchFolder root;
    fs::path folder = root / "data 100% #1?";  // SQLite gets it as a URI
    FaultyDisk disk;
};

TEST_F(StoreTest, KeepsRecordsAndEntriesAcrossAKill) {
    {
        Store store = open();
        EXPECT_TRUE(store.is_blank());
        store.write({.records = {{"kept", Bytes{1}}, {"empty", Bytes{}}, {"erased", Bytes{3}}}});
        store.write(
            {.records = {{"kept", Bytes{2}}, {"erased", std::nullopt}}, .entries = {{5, entry_at(5)}}});
        keep_crash_image();
    }
    restore_crash_image();
    Store store = open();
    EXPECT_FALSE(store.is_blank());
    EXPECT_FALSE(store.recover().damaged);
    EXPECT_EQ(store.recover().records, (Records{{"kept", {2}}, {"empty", {}}}));
    EXPECT_EQ(store.read_entry(5), entry_at(5));
    EXPECT_EQ(store.read_entry(4), std::nullopt);
}

TEST_F(StoreTest, SyncsWhatAKillLeftUnsyncedBeforeItAnswers) {
    {
        Store store = open();
        store.write(batch_of_entries(1, 1));
        store.write(batch_of_entries(2, 2));
        keep_crash_image();
    }
    restore_crash_image();
    disk.synced.clear();
    const Store store = open();
    const fs::path real = fs::canonical(folder);
    EXPECT_THAT(disk.synced, testing::IsSupersetOf({real / "node.db", real / "node.db-wal", real}));
}

TEST_F(StoreTest, SyncsNothingForANewFolderUntilItsFirstWrite) {
    Store store = open();
    EXPECT_THAT(disk.synced, testing::IsEmpty());
    store.write({});
    EXPECT_THAT(disk.synced, testing::Contains(fs::canonical(folder).parent_path()));
}

TEST_F(StoreTest, RefusesAFolderInUseOrOfAnotherOwner) {
    {
        Store store = open();
        store.write(batch_of_entries(1, 1));
        EXPECT_THAT([&] { open(); }, is_refused_with("another emberline process"));
    }
    for (const bool with_seal_copy : {true, false}) {
        if (!with_seal_copy) {
            fs::remove(folder / "seal");
        }
        EXPECT_THAT([&] { Store(folder, MeshId{1}, node); }, is_refused_with("mesh 0000000000000abc"));
        EXPECT_THAT([&] { Store(folder, mesh, NodeId{8}); }, is_refused_with("belongs to node 7"));
    }
    EXPECT_EQ(open().read_entry(1), entry_at(1));
}

TEST_F(StoreTest, NamesBothFormatsWhenTheFolderHasAnother) {
    fs::create_directories(folder);
    Database::create(folder / "node.db", [](Database& database) { database.put_seal({.format = 99}); });
    EXPECT_THAT([&] { open(); },
                is_refused_with("disk format 99, and this version of emberline uses format 6"));
}

TEST_F(StoreTest, SyncsEveryWriteAndReportsAFailedSync) {
    {
        Store store = open();
        store.write(batch_of_entries(1, 1));
        disk.synced.clear();
        store.write(batch_of_entries(2, 2));
        const fs::path real = fs::canonical(folder);
        EXPECT_THAT(disk.synced, testing::ElementsAre(real / "node.db-wal", real / "seal"));

        disk.fault = {FaultyDisk::Call::sync};
        disk.card.emplace();
        EXPECT_THAT([&] { store.write(batch_of_entries(3, 3)); },
                    ThrowsMessage<std::runtime_error>(HasSubstr("Input/output error")));
        EXPECT_EQ(store.read_entry(3), std::nullopt);
        store.write(batch_of_entries(3, 4));
    }
    Store store = open();
    EXPECT_EQ(store.damage(), "");
    EXPECT_EQ(store.read_entry(3), entry_at(3));
}

// While it lives, no file takes a write.
class FullDisk {
public:
    FullDisk() {
        std::signal(SIGXFSZ, SIG_IGN);
        getrlimit(RLIMIT_FSIZE, &before_);
        const rlimit nothing{0, before_.rlim_max};
        setrlimit(RLIMIT_FSIZE, &nothing);
    }
    ~FullDisk() { setrlimit(RLIMIT_FSIZE, &before_); }

private:
    rlimit before_{};
};

TEST_F(StoreTest, OpensAndReadsOnAFullDiskThenWritesAgain) {
    for (const LogIndex index : {1U, 2U}) {  // a new folder, then a used one
        std::optional<FullDisk> full{std::in_place};
        Store store = open();
        EXPECT_THROW(store.write(batch_of_entries(index, index)), std::runtime_error);
        EXPECT_EQ(store.read_entry(1).has_value(), index == 2);
        full.reset();
        EXPECT_EQ(store.damage(), "");
        store.write(batch_of_entries(index, index));
    }
    EXPECT_EQ(open().recover().records, (Records{{"tip", entry_at(2)}}));
    EXPECT_EQ(open().damage(), "");
}

TEST_F(StoreTest, NoticesThatADamagedJournalLostWrites) {
    {
        Store store = open();
        for (LogIndex index = 1; index <= 20; ++index) {
            store.write(batch_of_entries(index, index));
        }
        keep_crash_image();
    }
    restore_crash_image();
    overwrite(folder / "node.db-wal", fs::file_size(folder / "node.db-wal") / 2, "damage");
    EXPECT_THAT(open().damage(), HasSubstr("lost its last"));
    EXPECT_TRUE(open().recover().damaged) << "until a write has answered it";
    open().write(batch_of_entries(1, 20));
    EXPECT_EQ(open().damage(), "");
}

TEST_F(StoreTest, NoticesThatAPowerCutDamagedTheNewestWrite) {
    damage_newest_write_in_a_power_cut({});
    EXPECT_THAT(open().damage(), HasSubstr("lost its last 1 writes"));
}

TEST_F(StoreTest, AlsoOnAVerySlowCard) {
    damage_newest_write_in_a_power_cut(std::chrono::seconds{2});
    EXPECT_THAT(open().damage(), HasSubstr("lost its last 1 writes"));
}

// Its seal is not synced, so the folder passes for one that never had the write.
TEST_F(StoreTest, PastTheLimitAHurriedWriteThatIsDamagedLeavesASoundOlderDisk) {
    damage_newest_write_in_a_power_cut(std::chrono::seconds{2}, true);
    const Store store = open();
    ASSERT_EQ(entries_in(store, 2), 1U);
    EXPECT_EQ(store.damage(), "");
}

TEST_F(StoreTest, NoticesDamageToBothTheNewestWriteAndItsSeal) {
    for (const LogIndex last : {3U, 4U}) {  // so that it is in either place
        fs::remove_all(folder);
        std::size_t newest = 0;
        {
            Store store = open();
            for (LogIndex index = 1; index <= last; ++index) {
                newest = index > 1 ? fs::file_size(folder / "node.db-wal") : 0;
                store.write(batch_of_entries(index, index));
            }
            keep_crash_image();
        }
        restore_crash_image();
        overwrite(folder / "node.db-wal", newest + 100, "damage");
        overwrite(folder / "seal", (last - 1) % 2 * sector, "damage");
        EXPECT_THAT(open().damage(), HasSubstr("may have lost writes")) << last;
        open().write({});
        EXPECT_EQ(open().damage(), "");
    }
}

TEST_F(StoreTest, ATornSealIsNoDamageButARuinedOneIs) {
    for (const std::size_t place : {std::size_t{0}, sector, std::size_t{0}, sector}) {
        open().write(batch_of_entries(1, 1));
        overwrite(folder / "seal", place, std::string(sector, '\xff'));
        EXPECT_EQ(open().damage(), "");
    }
    overwrite(folder / "seal", 0, std::string(2 * sector, '\xff'));
    EXPECT_THAT(open().damage(), HasSubstr("seal is unreadable"));
    open().write({});
    EXPECT_EQ(open().damage(), "");
}

TEST_F(StoreTest, OpensAndReadsWithNoRoomForItsJournalThenWritesAgain) {
    open().write(batch_of_entries(1, 3));
    disk.has_no_room_for_files = true;
    {
        Store store = open();
        EXPECT_EQ(store.recover().records, (Records{{"tip", entry_at(3)}}));
        EXPECT_EQ(entries_in(store, 3), 3);
        disk.has_no_room_for_files = false;
        store.write(batch_of_entries(4, 4));
    }
    EXPECT_EQ(open().damage(), "");
    EXPECT_EQ(entries_in(open(), 4), 4);
}

WriteBatch batch_of_records(LogIndex count) {
    WriteBatch batch = batch_of_entries(1, 1);
    for (LogIndex key = 1; key <= count; ++key) {
        batch.records["queue/" + std::to_string(key)] = entry_at(key);
    }
    return batch;
}

TEST_F(StoreTest, ARebuildKeepsTheRecordsOfAPageThatWentBadWhileItRan) {
    open().write(batch_of_records(1500));  // more than SQLite's cache holds
    const Records records = open().recover().records;
    {
        Store store = open();
        overwrite(folder / "node.db", fs::file_size(folder / "node.db") / 2 / page * page,
                  std::string(page, '\xff'));
        EXPECT_EQ(store.read_entry(2), std::nullopt);  // which brings on a check
        store.write({});
        ASSERT_TRUE(fs::exists(folder / "damaged-node.db"));
    }
    EXPECT_EQ(open().damage(), "");
    EXPECT_TRUE(open().recover().records == records);
}

TEST_F(StoreTest, AMendedFolderHoldsJustTheRecordsThatItGave) {
    open().write(batch_of_records(60));
    overwrite(folder / "node.db", 20, "\x10");  // each page then seems to end sooner
    Records given;
    {
        Store store = open();
        given = store.recover().records;
        store.write({});
    }
    EXPECT_EQ(open().damage(), "");
    EXPECT_TRUE(open().recover().records == given);
}

TEST_F(StoreTest, ACardThatIsOutForAWhileLosesNothing) {
    open().write(batch_of_entries(1, 1000));
    {
        Store store = open();
        store.write({});
        disk.is_out = true;
        for (int tries = 0; tries < 3; ++tries) {
            EXPECT_THROW(store.write({}), std::runtime_error);
        }
        disk.is_out = false;
        store.write({});
    }
    {
        disk.is_out = true;
        Store store = open();
        disk.is_out = false;
        EXPECT_THAT([&] { store.write({}); }, ThrowsMessage<std::runtime_error>(HasSubstr("restart")));
    }
    EXPECT_EQ(open().damage(), "");
    EXPECT_EQ(entries_in(open(), 1000), 1000);
}

TEST_F(StoreTest, AFileThatWillNotOpenAgainIsNotReplacedByAnEmptyOne) {
    Store store = open();
    store.write(batch_of_entries(1, 1000));
    disk.fault = {FaultyDisk::Call::sync};
    disk.unreadable = id_of_file(folder / "node.db");
    for (int tries = 0; tries < 3; ++tries) {
        EXPECT_THROW(store.write({}), std::runtime_error);
    }
    disk.unreadable.reset();
    store.write({});
    EXPECT_EQ(entries_in(store, 1000), 1000);
}

TEST_F(StoreTest, ARebuildOutlastsReadsThatFailBetweenGoodSyncs) {
    open().write(batch_of_entries(1, 1000));
    Store store = open();
    disk.unreadable = id_of_file(folder / "node.db");
    disk.syncs_until_readable = 6;
    EXPECT_EQ(store.read_entry(500), std::nullopt);  // which brings on a check
    store.write({});
    EXPECT_EQ(entries_in(store, 1000), 1000);
}

TEST_F(StoreTest, AStartOutlastsReadsThatFailBetweenGoodSyncs) {
    {
        Store store = open();
        store.write(batch_of_entries(1, 1000));
        keep_crash_image();
    }
    for (const char* name : {"node.db", "node.db-wal", "seal"}) {
        restore_crash_image();
        disk.unreadable = id_of_file(folder / name);
        disk.syncs_until_readable = 20;
        Store store = open();
        EXPECT_EQ(store.damage(), "") << name;
        store.write({});
        EXPECT_EQ(store.recover().records, (Records{{"tip", entry_at(1000)}}));
        EXPECT_EQ(entries_in(store, 1000), 1000);
    }
}

TEST_F(StoreTest, ReadsThatFailOnlyDuringTheStartLoseNoEntry) {
    open().write(batch_of_entries(1, 1000));
    disk.unreadable = id_of_file(folder / "node.db");
    Store store = open();
    disk.unreadable.reset();
    store.write({});
    EXPECT_EQ(entries_in(store, 1000), 1000);
}

TEST_F(StoreTest, AStartWaitsLongerForFailedReadsThanForWrongBytes) {
    open().write(batch_of_entries(1, 1000));
    disk.unreadable = id_of_file(folder / "node.db");
    disk.syncs_until_readable = 300;
    EXPECT_EQ(open().damage(), "");

    overwrite(folder / "node.db", 0, "damage");
    disk.synced.clear();
    EXPECT_NE(open().damage(), "");
    EXPECT_LT(disk.synced.size(), 50);
}

TEST_F(StoreTest, AStoreBesideTheNodesOwnLooksOnlyAFewTimesAtABadSector) {
    open().write(batch_of_entries(1, 10));
    disk.unreadable = id_of_file(folder / "node.db");
    disk.synced.clear();
    Store store{folder, mesh, node, Store::no_patience};
    EXPECT_LT(disk.synced.size(), 100);
    EXPECT_NE(store.damage(), "");
    EXPECT_NO_THROW(store.write({}));
}

TEST_F(StoreTest, ACardThatAnswersNoReadsIsNeverTakenForDamaged) {
    const FaultyDisk::Fault no_reads{.call = FaultyDisk::Call::read, .lasts = true};
    open().write(batch_of_entries(1, 1000));
    {
        disk.fault = no_reads;
        Store store = open();
        EXPECT_THAT([&] { store.write({}); }, ThrowsMessage<std::runtime_error>(HasSubstr("restart")));
        disk.fault.reset();
    }
    {
        Store store = open();
        disk.fault = no_reads;
        EXPECT_EQ(store.read_entry(500), std::nullopt);  // which brings on a check
        EXPECT_THROW(store.write({}), std::runtime_error);
        disk.fault.reset();
        store.write({});
    }
    const Store store = open();
    EXPECT_EQ(store.damage(), "");
    EXPECT_EQ(store.recover().records, (Records{{"tip", entry_at(1000)}}));
    EXPECT_EQ(entries_in(store, 1000), 1000);
}

TEST_F(StoreTest, AVerySlowCardGetsOneSyncForAHurriedWrite) {
    Store store = open();
    store.write(batch_of_entries(1, 1));
    disk.synced.clear();
    disk.next_sync_takes = std::chrono::seconds{2};
    WriteBatch batch = batch_of_entries(2, 2);
    batch.is_hurried = true;
    store.write(batch);
    EXPECT_EQ(disk.synced.size(), 1);
}

TEST_F(StoreTest, NeverTakesALostDatabaseForANewOne) {
    open().write(batch_of_entries(1, 3));
    fs::resize_file(folder / "node.db", 0);
    EXPECT_TRUE(open().recover().damaged);
    fs::remove(folder / "node.db");
    EXPECT_THAT(open().damage(), HasSubstr("missing"));
    EXPECT_FALSE(open().is_blank());
}

TEST_F(StoreTest, DamageAnywhereGivesNoWrongBytesAndIsMendedByRefilling) {
    constexpr LogIndex count = 60;
    WriteBatch whole = batch_of_entries(1, count);
    for (LogIndex key = 1; key <= 12; ++key) {
        whole.records["queue/" + std::to_string(key)] = entry_at(key);
    }
    open().write(whole);
    const Records records = open().recover().records;
    keep_crash_image();
    const std::size_t size = fs::file_size(folder / "node.db");

    Random random{Seed{1}};
    for (std::size_t trial = 0; trial < 600; ++trial) {
        restore_crash_image();
        // The file's header and each page's first bytes hold the structure, so most trials aim there.
        const std::size_t page_start = random.below(size / page) * page;
        const std::size_t offset =
            trial < 110 ? trial : page_start + random.below(trial % 2 == 0 ? 16 : page);
        SCOPED_TRACE("damage at " + std::to_string(offset));
        overwrite(folder / "node.db", offset,
                  std::string(trial % 5 == 0 ? 700 : 1, static_cast<char>(random.next())));
        {
            Store store = open();
            const Recovered found = store.recover();
            ASSERT_TRUE(found.damaged || found.records == records);
            ASSERT_TRUE(std::ranges::includes(records, found.records));
            for (LogIndex index = 1; index <= count; ++index) {
                ASSERT_EQ(store.read_entry(index).value_or(entry_at(index)), entry_at(index));
            }
            store.write(whole);
        }
        Store store = open();
        ASSERT_EQ(store.damage(), "");
        ASSERT_EQ(store.recover().records, records);
        for (LogIndex index = 1; index <= count; ++index) {
            ASSERT_EQ(store.read_entry(index), entry_at(index));
        }
    }
}

TEST_F(StoreTest, ARebuildKeepsTheEntriesBeyondADamagedPage) {
    open().write(batch_of_entries(1, 1000));
    overwrite(folder / "node.db", fs::file_size(folder / "node.db") / 2 / page * page,
              std::string(page, '\0'));
    Store store = open();
    WriteBatch refill;
    for (LogIndex index = 1; index <= 1000; ++index) {
        if (!store.read_entry(index)) {
            refill.entries[index] = entry_at(index);
        }
    }
    EXPECT_THAT(refill.entries.size(), testing::AllOf(testing::Gt(0), testing::Lt(10)));
    store.write(refill);
    EXPECT_TRUE(fs::exists(folder / "damaged-node.db"));
    for (LogIndex index = 1; index <= 1000; ++index) {
        ASSERT_EQ(store.read_entry(index), entry_at(index));
    }
}

TEST_F(StoreTest, WhatFollowsAFailedSyncAndARestartSurvivesAPowerCut) {
    const fs::path journal = folder / "node.db-wal";
    std::size_t hole = 0;
    {
        Store store = open();
        store.write(batch_of_entries(1, 3));
        hole = fs::file_size(journal);
        disk.fault = {FaultyDisk::Call::sync};
        EXPECT_THROW(store.write(batch_of_entries(4, 4)), std::runtime_error);
        keep_crash_image();
    }
    restore_crash_image();
    const std::string cached = content_of(journal).substr(hole, page);
    {
        Store store = open();
        for (LogIndex index = 4; index <= 21; ++index) {
            store.write(batch_of_entries(index, index));
        }
        keep_crash_image();
    }
    restore_crash_image();
    // The failed sync's bytes never reached the card, unless something has written them since.
    if (content_of(journal).substr(hole, page) == cached) {
        overwrite(journal, hole, std::string(page, '\0'));
    }
    fs::remove(folder / "seal");
    Store store = open();
    EXPECT_EQ(store.recover().records, (Records{{"tip", entry_at(21)}}));
    EXPECT_EQ(entries_in(store, 21), 21);
}

TEST_F(StoreTest, ATornSectorTakesNoConfirmedWriteWithIt) {
    Store store = open();
    for (LogIndex index = 1; index <= 30; ++index) {
        store.write(batch_of_entries(index, index));
        keep_crash_image();
        const fs::path journal = root / "image" / "node.db-wal";
        const std::size_t next_write = fs::file_size(journal);
        overwrite(journal, next_write / sector * sector, std::string(sector, '\xff'));
        const Store after_power_cut{root / "image", mesh, node};
        ASSERT_EQ(after_power_cut.damage(), "");
        ASSERT_EQ(entries_in(after_power_cut, index), index);
    }
}

TEST_F(StoreTest, ARebuildLosesNothingWhicheverSyncFails) {
    open().write(batch_of_entries(1, 1000));
    overwrite(folder / "node.db", fs::file_size(folder / "node.db") / 2 / page * page,
              std::string(page, '\0'));
    keep_crash_image();
    for (const bool restarts : {false, true}) {
        for (int sync = 0;; ++sync) {
            SCOPED_TRACE(sync);
            restore_crash_image();
            std::optional<Store> store{std::in_place, folder, mesh, node};
            const std::size_t sound = entries_in(*store, 1000);
            disk.fault = {FaultyDisk::Call::sync, sync};
            try {
                store->write({});
            } catch (const std::runtime_error&) {
                if (restarts) {
                    store.emplace(folder, mesh, node);
                }
                store->write({});
            }
            const bool none_failed = std::exchange(disk.fault, std::nullopt)->calls_before >= 0;
            store.emplace(folder, mesh, node);
            ASSERT_EQ(store->damage(), "");
            ASSERT_EQ(store->recover().records, (Records{{"tip", entry_at(1000)}}));
            ASSERT_EQ(entries_in(*store, 1000), sound);
            if (none_failed) {
                EXPECT_GT(sync, 4);
                break;
            }
        }
    }
}

TEST_F(StoreTest, AKillAtAnyCallOfARebuildLosesNoEntryThatAWholeRebuildKeeps) {
    constexpr LogIndex last = 120;
    disk.skips_syncs = true;
    const auto blank = [&](const char* name, std::size_t offset, std::size_t size) {
        return [=, this] { overwrite(folder / name, offset, std::string(size, '\0')); };
    };
    const auto lose_both_seals_and_a_leaf = [&] {
        fs::remove(folder / "seal");
        blank("node.db", page, page)();
        blank("node.db", fs::file_size(folder / "node.db") - 8 * page, page)();
    };
    const std::vector<std::function<void()>> harms{blank("seal", 0, 2 * sector), blank("seal", 0, sector),
                                                   blank("seal", sector, sector), lose_both_seals_and_a_leaf};
    const auto rebuild = [&] {
        Store store = open();
        store.write({});
        return entries_in(store, last);
    };
    for (const auto& harm : harms) {
        fs::remove_all(folder);
        open().write(batch_of_entries(1, last - 1));
        open().write(batch_of_entries(last, last));
        harm();
        keep_crash_image();
        const std::size_t kept = rebuild();
        ASSERT_GT(kept, last - 10);
        for (const FaultyDisk::Call call : {FaultyDisk::Call::write, FaultyDisk::Call::sync}) {
            for (int number = 0, was_met = 1; was_met != 0; ++number) {
                restore_crash_image();
                {
                    Store store = open();
                    disk.fault = {call, number, true};
                    try {
                        store.write({});
                    } catch (const std::runtime_error&) {
                        EXPECT_LT(disk.fault->calls_before, 0);
                    }
                    was_met = disk.fault->calls_before < 0 ? 1 : 0;
                    disk.is_dead = true;
                }
                disk.is_dead = false;
                disk.fault.reset();
                ASSERT_EQ(rebuild(), kept) << "harm " << &harm - harms.data() << ", call " << number;
            }
        }
    }
}

TEST_F(StoreTest, TheTailsEntriesOutlastTheDatabasesSeal) {
    {
        Store store = open();
        for (LogIndex index = 1; index <= 10; ++index) {
            store.write(batch_of_entries(index, index));
        }
        keep_crash_image();
    }
    restore_crash_image();
    Connection{folder / "node.db", Connection::Access::shared}.execute("DELETE FROM records");
    Store store = open();
    EXPECT_NE(store.damage(), "");
    store.write({});
    EXPECT_EQ(entries_in(store, 10), 10);
}

TEST_F(StoreTest, ConfirmsNoWriteOnceItsFilesAreRemovedOrReplaced) {
    for (const std::string name : {"node.db", "node.db-wal", ""}) {
        fs::remove_all(folder);
        Store store = open();
        store.write(batch_of_entries(1, 1));
        EXPECT_FALSE(store.has_lost_its_files());
        keep_crash_image();
        fs::remove_all(folder / name);
        EXPECT_TRUE(store.has_lost_its_files());
        restore_crash_image();
        EXPECT_THAT([&] { store.write(batch_of_entries(2, 2)); },
                    ThrowsMessage<std::runtime_error>(HasSubstr("removed or replaced")));
    }
}

TEST_F(StoreTest, ReadsAWriteProtectedCardAndLeavesItAsItWas) {
    open().write(batch_of_entries(1, 2));
    {
        Store store = open();
        store.write(batch_of_entries(3, 3));
        keep_crash_image();
    }
    for (const bool was_killed : {false, true}) {
        SCOPED_TRACE(was_killed);
        if (was_killed) {
            restore_crash_image();
        }
        const std::string before = content_of(folder / "node.db") + content_of(folder / "node.db-wal");
        disk.write_protected = true;
        {
            Store store = open();
            EXPECT_EQ(store.damage(), "");
            EXPECT_EQ(store.recover().records, (Records{{"tip", entry_at(3)}}));
            EXPECT_EQ(entries_in(store, 3), 3);
            disk.write_protected = false;
            EXPECT_THAT([&] { store.write({}); }, ThrowsMessage<std::runtime_error>(HasSubstr("restart")));
        }
        EXPECT_TRUE(content_of(folder / "node.db") + content_of(folder / "node.db-wal") == before);
        EXPECT_EQ(open().damage(), "");
        EXPECT_EQ(entries_in(open(), 3), 3);
        EXPECT_FALSE(fs::exists(folder / "damaged-node.db"));
    }
}

TEST_F(StoreTest, TakesABadSectorForDamageAndMovesOffIt) {
    {
        Store store = open();
        store.write(batch_of_entries(1, 3));
        keep_crash_image();
    }
    for (const char* name : {"node.db", "node.db-wal"}) {
        restore_crash_image();
        disk.unreadable = id_of_file(folder / name);
        {
            Store store = open();
            EXPECT_TRUE(store.recover().damaged) << name;
            store.write(batch_of_entries(1, 3));
        }
        EXPECT_EQ(open().damage(), "");
        EXPECT_EQ(entries_in(open(), 3), 3);
        disk.unreadable.reset();
    }
}

TEST_F(StoreTest, AHurriedWriteLeavesALongJournalToTheNextUnhurriedOne) {
    Store store = open();
    LogIndex last = 0;
    const auto syncs_of_write = [&](std::size_t bytes, bool is_hurried) {
        disk.synced.clear();
        store.write({.entries = {{++last, Bytes(bytes, 1)}}, .is_hurried = is_hurried});
        return disk.synced.size();
    };
    constexpr std::size_t fills_the_journal = 1'000'000;
    syncs_of_write(1, false);
    const std::size_t usual = syncs_of_write(1, false);
    EXPECT_EQ(syncs_of_write(fills_the_journal, true), usual);
    EXPECT_EQ(syncs_of_write(1, true), usual);
    EXPECT_GT(syncs_of_write(1, false), usual);
    EXPECT_EQ(syncs_of_write(1, true), usual);

    syncs_of_write(16 * fills_the_journal, true);
    EXPECT_GT(syncs_of_write(1, true), usual) << "the journal has a limit all the same";
}

TEST_F(StoreTest, ReadsEverySavedEntryWhileAnotherThreadWrites) {
    constexpr LogIndex count = 600;  // enough for the journal to start over
    Store store = open();
    std::atomic<LogIndex> saved = 0;
    const std::jthread writer{[&] {
        for (LogIndex index = 1; index <= count; ++index) {
            store.write(batch_of_entries(index, index));
            saved = index;
        }
    }};
    for (LogIndex index = 0; index < count;) {
        index = saved;
        ASSERT_TRUE(index == 0 || store.read_entry(index) == entry_at(index));
    }
}

}  // namespace
}  // namespace emberline
