#include "core/replica/log/entry_store.h"

namespace emberline {

EntryStore::EntryStore(LogState state, const LogReader& reader, WriteQueue& writes, std::size_t unsaved_max)
    : state_(std::move(state)), reader_(reader), writes_(writes), unsaved_max_(unsaved_max) {}

LogState& EntryStore::change() {
    changed_ = true;
    return state_;
}

WriteId EntryStore::save() {
    changed_ = false;
    return writes_.put(log_state_key, encode_log_state(state_));
}

bool EntryStore::holds(LogIndex index) const {
    return index > state_.base.index && index <= state_.tip.index && !state_.gaps.around(index);
}

void EntryStore::put(LogIndex index, const StoredEntry& entry) {
    writes_.put_entry(index, encode_stored(entry));
}

std::optional<StoredEntry> EntryStore::peek(LogIndex index) const {
    std::optional<StoredEntry> entry;
    if (const Bytes* unsaved = writes_.find_entry(index)) {
        entry = decode_stored(*unsaved);
    } else if (const std::optional<Bytes> saved = reader_.read_entry(index)) {
        entry = decode_stored(*saved);
    }
    if (entry) {
        entry->dictionary = dictionary_;
    }
    return entry;
}

std::optional<StoredEntry> EntryStore::read(LogIndex index) {
    if (!holds(index)) {
        return std::nullopt;
    }
    std::optional<StoredEntry> entry = peek(index);
    if (!entry) {
        mark_damaged(index);
    }
    return entry;
}

std::optional<LogHash> EntryStore::hash_at(LogIndex index) {
    for (const LogPosition known : {state_.tip, state_.judged, state_.base}) {
        if (known.index == index) {
            return known.hash;
        }
    }
    const std::optional<StoredEntry> entry = read(index);
    return entry ? std::optional{entry->hash} : std::nullopt;
}

std::optional<bool> EntryStore::continues(LogPosition position) {
    if (position.index == state_.tip.index) {
        return position.hash == state_.tip.hash;
    }
    const std::optional<StoredEntry> next = read(position.index + 1);
    return next ? std::optional{chain(position.hash, *next) == next->hash} : std::nullopt;
}

void EntryStore::mark_damaged(LogIndex index) {
    // Damage comes in runs, and a run is refilled far faster than its entries would be one by one.
    const auto is_lost = [&](LogIndex other) { return holds(other) && !peek(other); };
    IndexRange run{index, index};
    while (index - run.first < refill_window && is_lost(run.first - 1)) {
        --run.first;
    }
    while (run.last - index < refill_window && is_lost(run.last + 1)) {
        ++run.last;
    }
    entries_damaged_ += run.last - run.first + 1;
    change().gaps.add(run);
}

void EntryStore::reread_damaged() {
    while (!state_.gaps.empty() && state_.gaps.ranges().front().last <= state_.judged.index) {
        const IndexRange gap = state_.gaps.ranges().front();
        std::optional<LogHash> hash = hash_at(gap.first - 1);
        for (LogIndex index = gap.first; hash && index <= gap.last; ++index) {
            const std::optional<StoredEntry> entry = peek(index);
            hash = entry ? std::optional{chain(*hash, *entry)} : std::nullopt;
        }
        if (!hash ||
            !(LogPosition{gap.last, *hash} == state_.judged || continues({gap.last, *hash}) == true)) {
            return;
        }
        change().gaps.remove_through(gap.last);
    }
}

// A halt on a neighbour's word may end. One for the log's own contradiction must not.
void EntryStore::halt(Fork fork) {
    if (!state_.fork || (state_.fork->neighbour != no_node && fork.neighbour == no_node)) {
        change().fork = fork;
    }
}

}  // namespace emberline
