#pragma once

#include "core/disk/write_queue.h"
#include "core/replica/log/log_records.h"
#include "core/replica/log/stored_entry.h"

namespace emberline {

// A few milliseconds' worth, since the same thread serves the radio.
inline constexpr LogIndex entries_read_at_once_max = 1024;

// The entries that a node has, saved or on their way to disk, and the state that says which those are.
class EntryStore {
public:
    EntryStore(LogState state, const LogReader& reader, WriteQueue& writes, std::size_t unsaved_max);

    // Every entry that is read then comes with it.
    void set_dictionary(Dictionary dictionary) { dictionary_ = std::move(dictionary); }

    [[nodiscard]] const LogState& state() const { return state_; }
    [[nodiscard]] LogState& change();
    [[nodiscard]] bool has_changed() const { return changed_; }
    WriteId save();

    [[nodiscard]] bool holds(LogIndex index) const;
    [[nodiscard]] bool has_room() const { return writes_.unsaved_entries() < unsaved_max_; }
    void put(LogIndex index, const StoredEntry& entry);
    // Whatever the disk has there, verified or not.
    [[nodiscard]] std::optional<StoredEntry> peek(LogIndex index) const;

    // These give nothing for what is not held. If the disk has lost it, it becomes a gap.
    [[nodiscard]] std::optional<StoredEntry> read(LogIndex index);
    [[nodiscard]] std::optional<LogHash> hash_at(LogIndex index);
    // Whether what we hold after `position` chains onto it.
    [[nodiscard]] std::optional<bool> continues(LogPosition position);

    void mark_damaged(LogIndex index);
    // Closes the gaps in the delivered prefix whose entries the disk gives again. They may be the last copy.
    void reread_damaged();
    [[nodiscard]] std::uint64_t entries_damaged() const { return entries_damaged_; }
    void halt(Fork fork);

private:
    LogState state_;
    const LogReader& reader_;
    WriteQueue& writes_;
    std::size_t unsaved_max_;
    Dictionary dictionary_;
    bool changed_ = false;
    std::uint64_t entries_damaged_ = 0;
};

}  // namespace emberline
