#pragma once

#include <functional>
#include <limits>
#include <unordered_set>

#include "core/base/random.h"
#include "core/port/disk.h"

namespace emberline {

inline constexpr Duration sync_time = std::chrono::milliseconds{5};

// One copy of each distinct log entry, for all the disks of a run.
class EntryPool {
public:
    // Valid for the pool's life.
    [[nodiscard]] const Bytes* share(Bytes entry) { return &*entries_.insert(std::move(entry)).first; }

private:
    struct Hash {
        std::size_t operator()(const Bytes& entry) const;
    };
    std::unordered_set<Bytes, Hash> entries_;
};

inline constexpr LogIndex any_first_index = std::numeric_limits<LogIndex>::max();

// All that a wipe empties and a rollback restores.
struct SimulatedFolder {
    Records records;
    bool damaged = false;               // records have gone missing since the last write
    std::vector<const Bytes*> entries;  // by index; null if absent or damaged
    LogIndex cursor = 0;                // the last entry that the node's application took
    LogIndex first_index_max = 1;       // any, from an order to start at the present until that is spent
};

// A disk with a store on it, as core/port/disk.h describes one.
class SimulatedDisk final : public LogReader {
public:
    SimulatedDisk(EntryPool& pool, Random random) : pool_(&pool), random_(random) {}

    [[nodiscard]] std::optional<Bytes> read_entry(LogIndex index) const override;
    [[nodiscard]] Recovered recover() const { return {folder.records, folder.damaged}; }

    void start_write(WriteBatch batch);
    // False if it failed, because the disk is full.
    [[nodiscard]] bool sync();
    // A batch that was not synced, or whose sync failed, may have reached the disk whole, in part or not
    // at all. A store's checksums make a torn batch a lost one.
    void lose_power();

    // Each makes one thing unreadable, chosen at random. False if there is none.
    bool damage_entry();
    bool damage_record();

    SimulatedFolder folder;
    bool full = false;
    std::function<void(const WriteBatch&)> on_saved;  // if set, it sees each batch that reaches the folder

private:
    void apply_unsynced();

    EntryPool* pool_;
    Random random_;
    std::optional<WriteBatch> unsynced_;
};

}  // namespace emberline
