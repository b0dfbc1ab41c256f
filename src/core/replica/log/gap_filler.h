#pragma once

#include <functional>

#include "core/replica/log/entry_store.h"

namespace emberline {

using EntryListener = std::function<void(LogIndex, const StoredEntry&)>;

// Closes a log's gaps, earliest first: from entries heard, and from a copy that lies unverified on the disk.
class GapFiller {
public:
    GapFiller(EntryStore& entry_store, WriteQueue& writes, std::optional<LogPosition> copy,
              EntryListener on_stored);

    [[nodiscard]] std::optional<IndexRange> wanted() const;
    void hear(LogIndex index, StoredEntry unpacked);
    // An entry heard ahead of its turn, as unpack() gave it.
    [[nodiscard]] const StoredEntry* waiting(LogIndex index) const;
    // Uses whatever a change in the gaps has made usable.
    void advance();

    // Entries past this index may be of another history than the tip is. Those that wait are dropped, and
    // those that follow it with no gap become a copy.
    void doubt_after(LogIndex index);

    // All that the log has may be of another history than the next tip is.
    void doubt_past();
    // An entry before a gap is in doubt from then, or from a restart, until a fetched one has followed it.
    [[nodiscard]] bool doubts(LogIndex index) const;
    [[nodiscard]] std::optional<LogIndex> proof_wanted() const;  // as in LogFeed
    [[nodiscard]] std::optional<LogPosition> contradicted() const;

    // The last entry that this node knows to exist. A copy may reach past the tip.
    [[nodiscard]] LogIndex newest_known() const;
    [[nodiscard]] std::uint64_t entries_refilled() const { return entries_refilled_; }
    [[nodiscard]] bool has_rejected_copy() const { return copy_rejected_; }

private:
    [[nodiscard]] std::optional<IndexRange> gap_past_copy() const;
    void try_proof(LogIndex index, const StoredEntry& unpacked);
    void try_copy();
    void drop_copy();
    [[nodiscard]] bool take_next();
    void on_mismatch(LogPosition previous, bool follows);

    EntryStore& entry_store_;
    WriteQueue& writes_;
    std::optional<LogPosition> copy_;
    EntryListener on_stored_;
    std::map<LogIndex, StoredEntry> waiting_;  // refill_window at most
    LogIndex copy_tried_through_ = 0;
    IndexRange doubted_;
    LogIndex last_mismatch_ = 0;
    std::optional<LogPosition> contradicted_;
    std::uint64_t entries_refilled_ = 0;
    bool copy_rejected_ = false;
};

}  // namespace emberline
