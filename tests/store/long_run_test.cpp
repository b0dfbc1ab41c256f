// What a store costs its card over a month: the bytes of each write, and the work that damage brings on.
#include <gmock/gmock.h>

#include <fstream>

#include "core/base/random.h"
#include "store/faulty_disk.h"
#include "store/sqlite.h"
#include "store/store.h"
#include "support/open_bug.h"
#include "support/scratch_folder.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t page = 1024;
constexpr std::size_t sector = 4096;
constexpr LogIndex long_log = 20'000;

Bytes entry_at(LogIndex index) {
    return Bytes(200 + index % 50, static_cast<std::uint8_t>(index));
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
    std::string content(fs::file_size(path), '\0');
    std::ifstream{path, std::ios::binary}.read(content.data(), std::ssize(content));
    return content;
}

void copy_folder(const fs::path& from, const fs::path& to) {
    fs::remove_all(to);
    fs::copy(from, to);
}

// As a node does, until it finds nothing more to mend.
void refill(Store& store, LogIndex last) {
    for (int passes = 0; passes < 5; ++passes) {
        WriteBatch lost;
        for (LogIndex index = 1; index <= last; ++index) {
            const std::optional<Bytes> entry = store.read_entry(index);
            ASSERT_TRUE(!entry || entry == entry_at(index)) << index;
            if (!entry) {
                lost.entries[index] = entry_at(index);
            }
        }
        if (lost.entries.empty()) {
            return;
        }
        store.write(lost);
    }
    FAIL() << "entries stay unreadable";
}

class LongRun : public testing::Test {
protected:
    static Store open(const fs::path& place) {
        return {place, MeshId{1}, NodeId{7}, std::chrono::milliseconds{}};
    }

    ScratchFolder root;
    fs::path folder = root / "data";
    fs::path image = root / "image";
    FaultyDisk disk;
};

TEST_F(LongRun, ASmallWriteTakesLittleMoreThanOneSectorOfTheJournal) {
    constexpr LogIndex writes = 150;
    Store store = open(folder);
    store.write({});
    const std::size_t before = fs::file_size(folder / "node.db-wal");
    for (LogIndex index = 1; index <= writes; ++index) {
        store.write(batch_of_entries(index, index));
    }
    EXPECT_LT(fs::file_size(folder / "node.db-wal") - before, writes * sector * 5 / 4);
}

TEST_F(LongRun, AKillAfterAnyWriteLeavesWhatAModelHolds) {
    disk.card.emplace();
    Random random{Seed{1}};
    Records records;
    std::map<LogIndex, Bytes> entries;
    std::optional<Store> store{std::in_place, folder, MeshId{1}, NodeId{7}};
    for (int write = 0; write < 900; ++write) {
        WriteBatch batch;
        for (std::uint64_t left = random.below(4); left > 0; --left) {
            const std::string key = "record " + std::to_string(random.below(6));
            Bytes& value = records[key];
            value.resize(random.below(900), static_cast<std::uint8_t>(write));  // its start stays
            batch.records[key] = value;
            if (random.below(5) == 0) {
                records.erase(key);
                batch.records[key].reset();
            }
        }
        const LogIndex index = 1 + random.below(50);
        batch.entries[index] = entries[index] = entry_at(random.below(250));
        store->write(batch);
        ASSERT_EQ(store->read_entry(index), entries[index]);
        if (write % 7 == 0) {
            copy_folder(folder, image);
            const Store after_kill = open(image);
            ASSERT_EQ(after_kill.damage(), "");
            ASSERT_TRUE(after_kill.recover().records == records) << write;
            for (const auto& [place, entry] : entries) {
                ASSERT_EQ(after_kill.read_entry(place), entry) << write;
            }
        }
        if (write % 400 == 399) {
            store.emplace(folder, MeshId{1}, NodeId{7});
        }
    }
}

TEST_F(LongRun, AFolderFromBeforeTheTailGetsOneWithNoRebuild) {
    open(folder).write(batch_of_entries(1, 1));
    Connection{folder / "node.db", Connection::Access::shared}.execute("DROP TABLE tail; DROP TABLE strays");
    Store store = open(folder);
    EXPECT_EQ(store.read_entry(1), entry_at(1));
    for (const LogIndex index : {2U, 3U, 4U}) {
        store.write(batch_of_entries(index, index));
    }
    EXPECT_FALSE(fs::exists(folder / "damaged-node.db"));
}

TEST_F(LongRun, ACheckpointMayTearEverySectorThatItChanges) {
    disk.card.emplace();
    Store store = open(folder);
    int checkpoints = 0;
    LogIndex last = 0;
    for (store.write({}); checkpoints < 3; ++last) {
        copy_folder(folder, image);
        const std::string before = content_of(folder / "node.db");
        store.write({.entries = {{last + 1, Bytes(40, 1)}}});  // so small that the tail never fills
        if (content_of(folder / "node.db") == before) {
            continue;
        }
        ++checkpoints;
        const std::string after = content_of(folder / "node.db");
        for (std::size_t start = 0; start + sector <= before.size(); start += sector) {
            if (before.compare(start, sector, after, start, sector) != 0) {
                overwrite(image / "node.db", start, std::string(sector, '\xff'));
            }
        }
        Store after_power_cut = open(image);
        ASSERT_EQ(after_power_cut.damage(), "");
        EXPECT_EQ(after_power_cut.read_entry(last + 1), std::nullopt);  // which brings on a check
        after_power_cut.write({});
        ASSERT_FALSE(fs::exists(image / "damaged-node.db"));
    }
}

TEST_F(LongRun, ABadBitInALongLogHoldsNoWriteUpForACheck) {
    open(folder).write(batch_of_entries(1, long_log));
    const Bytes victim = entry_at(9000);
    overwrite(folder / "node.db", content_of(folder / "node.db").find({victim.begin(), victim.end()}), "?");
    Store store = open(folder);
    LogIndex lost = 1;
    while (store.read_entry(lost)) {
        ++lost;
    }
    ASSERT_LE(lost, long_log);
    disk.fault = {FaultyDisk::Call::read, 1'000'000};
    store.write(batch_of_entries(lost, lost));
    EXPECT_LT(1'000'000 - disk.fault->calls_before, 200) << "pages were read";
    EXPECT_EQ(store.read_entry(lost), entry_at(lost));
}

TEST_F(LongRun, DamageAmongTheEntriesOfALongLogIsMendedWithNoRebuild) {
    open(image).write(batch_of_entries(1, long_log));
    const std::string sound = content_of(image / "node.db");
    constexpr std::size_t past_other_tables = 64 * page;
    constexpr char inner_page = 5;
    std::vector<std::size_t> inner_pages;
    for (std::size_t start = past_other_tables; start < sound.size(); start += page) {
        if (sound[start] == inner_page) {
            inner_pages.push_back(start);
        }
    }
    Random random{Seed{1}};
    for (std::size_t trial = 0; trial < 30; ++trial) {
        const std::size_t leaf =
            past_other_tables + random.below((sound.size() - past_other_tables) / page) * page;
        const std::array starts{leaf, inner_pages[random.below(inner_pages.size())], sound.size() - page};
        const std::size_t start = starts.at(trial % starts.size());
        const std::size_t offset = start + random.below(trial % 2 == 0 ? 16 : page);
        SCOPED_TRACE(testing::Message() << "trial " << trial);
        copy_folder(image, folder);
        if (trial % 5 == 0) {
            overwrite(folder / "node.db", start / sector * sector, std::string(sector, '\0'));
        } else {
            overwrite(folder / "node.db", offset,
                      {static_cast<char>(sound[offset] ^ (1 << random.below(8)))});
        }
        {
            Store store = open(folder);
            store.write(batch_of_entries(long_log + 1, long_log + 300));
            refill(store, long_log + 300);
        }
        Store store = open(folder);
        ASSERT_EQ(store.damage(), "");
        refill(store, long_log + 300);  // a fold may have hidden the neighbours of what it mended
        ASSERT_FALSE(fs::exists(folder / "damaged-node.db"));
    }
}

TEST_F(LongRun, ALongLogLeavesADamagedTailBehindWithNoRebuild) {
    open(image).write(batch_of_entries(1, long_log));
    for (std::size_t start = sector; start + sector < Tail::capacity; start += sector) {
        SCOPED_TRACE(start);
        copy_folder(image, folder);
        overwrite(folder / "node.db", start, std::string(sector, '\0'));
        {
            Store store = open(folder);
            for (LogIndex index = long_log + 1; index <= long_log + 3; ++index) {
                store.write(batch_of_entries(index, index));
            }
            disk.is_dead = true;
        }
        disk.is_dead = false;
        Store store = open(folder);
        ASSERT_EQ(store.damage(), "");
        ASSERT_EQ(store.read_entry(long_log + 3), entry_at(long_log + 3));
        refill(store, long_log + 3);
        ASSERT_FALSE(fs::exists(folder / "damaged-node.db"));
    }
}

TEST_F(LongRun, ALongLogsDamagedRecordsAreMendedWithNoRebuildWhicheverSyncFails) {
    WriteBatch first = batch_of_entries(1, long_log);
    for (LogIndex key = 0; key < 200; ++key) {
        first.records["bulk/" + std::to_string(key)] = entry_at(key);
    }
    first.records["keys"] = Bytes{'r', 'e', 't', 'r', 'y'};
    open(image).write(first);
    const std::size_t victim = content_of(image / "node.db").find("retry");
    const std::vector<std::function<void()>> harms{
        [&] { overwrite(folder / "node.db", victim, "s"); },
        [&] { overwrite(folder / "node.db", victim / page * page, std::string(page, '\0')); },
        [&] { fs::remove(folder / "seal"); }};
    for (const auto& harm : harms) {
        for (int sync = 0, was_met = 1; was_met != 0; ++sync) {
            SCOPED_TRACE(testing::Message() << "harm " << &harm - harms.data() << ", sync " << sync);
            copy_folder(image, folder);
            harm();
            Records kept;
            {
                Store store = open(folder);
                const Recovered found = store.hand_over({"bulk/"});
                ASSERT_TRUE(found.damaged);
                kept = found.records;
                kept["new"] = {1};
                disk.fault = {FaultyDisk::Call::sync, sync};
                try {
                    store.write({.records = {{"new", kept["new"]}}});
                } catch (const std::runtime_error&) {
                    store.write({.records = {{"new", kept["new"]}}});
                }
                was_met = std::exchange(disk.fault, std::nullopt)->calls_before < 0 ? 1 : 0;
                store.write({});
                disk.is_dead = true;
            }
            disk.is_dead = false;
            const Store store = open(folder);
            ASSERT_EQ(store.damage(), "");
            ASSERT_TRUE(store.recover().records == kept);
            ASSERT_EQ(store.read_entry(long_log), entry_at(long_log));
            ASSERT_FALSE(fs::exists(folder / "damaged-node.db"));
        }
    }
}

TEST_F(LongRun, OpenBugALostJournalMakesAStartCopyALongLog) {
    open(folder).write(batch_of_entries(1, long_log));
    {
        Store store = open(folder);
        store.write({});
        disk.is_dead = true;
    }
    disk.is_dead = false;
    fs::remove(folder / "node.db-wal");
    Store store = open(folder);
    ASSERT_TRUE(store.recover().damaged);
    store.write({});
    // known issue: damaged-records
    expect_open_bug([&] { EXPECT_FALSE(fs::exists(folder / "damaged-node.db")); });
}

TEST_F(LongRun, OpenBugALostStrayBringsBackTheEntryThatItReplaced) {
    open(image).write(batch_of_entries(1, long_log));
    copy_folder(image, folder);
    overwrite(folder / "node.db", fs::file_size(folder / "node.db") - page, std::string(page, '\0'));
    const Bytes newer{'j', 'u', 'd', 'g', 'e', 'd'};
    open(folder).write({.entries = {{5, newer}, {long_log + 1, entry_at(1)}}});
    ASSERT_EQ(open(folder).read_entry(5), newer);
    overwrite(folder / "node.db", content_of(folder / "node.db").find("judged") / page * page,
              std::string(page, '\0'));
    const Store store = open(folder);
    expect_open_bug([&] { EXPECT_NE(store.read_entry(5), entry_at(5)); });  // known issue: outdated-entry
}

TEST_F(LongRun, RecordsThatWereHandedOverOutlastARebuild) {
    WriteBatch first = batch_of_entries(1, 1000);
    first.records.insert({{"bulk/kept", Bytes{1}}, {"bulk/changed", Bytes{2}}, {"bulk/erased", Bytes{3}}});
    open(folder).write(first);
    overwrite(folder / "node.db", fs::file_size(folder / "node.db") / 2 / page * page,
              std::string(page, '\0'));
    {
        Store store = open(folder);
        EXPECT_EQ(store.hand_over({"bulk/"}).records.size(), 4);
        store.write({.records = {{"bulk/new", Bytes{4}}}});
        store.write({.records = {{"bulk/changed", Bytes{5}}, {"bulk/erased", std::nullopt}}});
        EXPECT_EQ(store.recover().records.size(), 1);
        refill(store, 1000);
        ASSERT_TRUE(fs::exists(folder / "damaged-node.db"));
    }
    const Store store = open(folder);
    EXPECT_EQ(store.damage(), "");
    EXPECT_EQ(
        store.recover().records,
        (Records{{"bulk/kept", {1}}, {"bulk/changed", {5}}, {"bulk/new", {4}}, {"tip", entry_at(1000)}}));
}

}  // namespace
}  // namespace emberline
