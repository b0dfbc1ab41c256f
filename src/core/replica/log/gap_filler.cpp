#include "core/replica/log/gap_filler.h"

#include <ranges>

namespace emberline {

GapFiller::GapFiller(EntryStore& entry_store, WriteQueue& writes, std::optional<LogPosition> copy,
                     EntryListener on_stored)
    : entry_store_(entry_store),
      writes_(writes),
      copy_(copy),
      on_stored_(std::move(on_stored)),
      doubted_{1, entry_store.state().gaps.empty() ? 0 : entry_store.state().gaps.ranges().back().first - 1} {
}

std::optional<IndexRange> GapFiller::wanted() const {
    const LogState& state = entry_store_.state();
    if (state.gaps.empty() || state.fork || !entry_store_.has_room()) {
        return std::nullopt;
    }
    return gap_past_copy().value_or(state.gaps.ranges().front());
}

LogIndex GapFiller::newest_known() const {
    return std::max(entry_store_.state().tip.index, copy_ ? copy_->index : 0);
}

// A copy that ends inside a gap is proved by the entry after it, so that comes first.
std::optional<IndexRange> GapFiller::gap_past_copy() const {
    const std::optional<IndexRange> gap =
        copy_ ? entry_store_.state().gaps.around(copy_->index) : std::nullopt;
    if (!gap || gap->last == copy_->index) {
        return std::nullopt;
    }
    return IndexRange{copy_->index + 1, gap->last};
}

void GapFiller::hear(LogIndex index, StoredEntry unpacked) {
    if (index == proof_wanted()) {
        try_proof(index, unpacked);
    }
    const std::optional<IndexRange> gap = wanted();
    if (!gap || index < gap->first || index - gap->first >= refill_window ||
        !entry_store_.state().gaps.around(index)) {
        return;
    }
    waiting_.insert_or_assign(index, std::move(unpacked));
    advance();
}

void GapFiller::doubt_past() {
    waiting_.clear();
    doubted_ = {1, entry_store_.state().tip.index};
}

// A gap in the prefix is damage, and the chain was seen to cross it.
bool GapFiller::doubts(LogIndex index) const {
    const LogState& state = entry_store_.state();
    return index >= doubted_.first && index <= doubted_.last && !state.gaps.empty() &&
           state.gaps.ranges().back().last > std::max(index, state.judged.index);
}

// The latest comes first. Whatever follows it is at or past a run that some log has proved, or will.
std::optional<LogIndex> GapFiller::proof_wanted() const {
    const LogState& state = entry_store_.state();
    const auto gaps = state.gaps.ranges() | std::views::reverse;
    const auto gap = std::ranges::find_if(
        gaps, [&](IndexRange one) { return doubts(one.first - 1) && entry_store_.holds(one.first - 1); });
    return gap == gaps.end() || state.fork || *gap == wanted() ? std::nullopt : std::optional{gap->first};
}

void GapFiller::try_proof(LogIndex index, const StoredEntry& unpacked) {
    const std::optional<LogHash> previous = entry_store_.hash_at(index - 1);
    if (!previous || !complete_hash(*previous, unpacked)) {
        return;
    }
    const LogState& state = entry_store_.state();
    doubted_.last = 0;
    for (const IndexRange gap : state.gaps.ranges()) {
        if (gap.last < index && gap.last > state.judged.index) {
            doubted_.last = gap.first - 1;
        }
    }
}

std::optional<LogPosition> GapFiller::contradicted() const {
    return contradicted_ && entry_store_.state().gaps.around(contradicted_->index + 1) ? contradicted_
                                                                                       : std::nullopt;
}

const StoredEntry* GapFiller::waiting(LogIndex index) const {
    const auto entry = waiting_.find(index);
    return entry == waiting_.end() ? nullptr : &entry->second;
}

void GapFiller::advance() {
    try_copy();
    while (take_next()) {
    }
    if (entry_store_.state().gaps.empty()) {
        doubted_ = {};
    }
    if (const std::optional<IndexRange> gap = wanted()) {
        waiting_.erase(waiting_.begin(), waiting_.lower_bound(gap->first));
        waiting_.erase(waiting_.lower_bound(gap->first + refill_window), waiting_.end());
    } else {
        waiting_.clear();
    }
}

void GapFiller::doubt_after(LogIndex index) {
    waiting_.erase(waiting_.upper_bound(index), waiting_.end());
    last_mismatch_ = 0;
    contradicted_.reset();
    const LogState& state = entry_store_.state();
    const LogIndex end = state.gaps.empty() ? state.tip.index : state.gaps.ranges().front().first - 1;
    if (const std::optional<LogHash> hash =
            end > index && !copy_ ? entry_store_.hash_at(end) : std::nullopt) {
        copy_ = {end, *hash};
        copy_tried_through_ = 0;
        copy_rejected_ = false;
        writes_.put(log_copy_key, encode_position(*copy_));
        entry_store_.change().gaps.add({index + 1, end});
    }
}

void GapFiller::try_copy() {
    if (!copy_ || gap_past_copy()) {
        return;
    }
    const std::vector<IndexRange>& gaps = entry_store_.state().gaps.ranges();
    const LogIndex end = gaps.empty() ? 0 : std::min(copy_->index, gaps.back().last);
    // Each part is tried once: a gap that opens in it later is damage, which the copy shares.
    if (end > copy_tried_through_ && end >= gaps.front().first) {
        copy_tried_through_ = end;
        const std::optional<StoredEntry> entry = entry_store_.peek(end);
        const std::optional<bool> matches = entry ? entry_store_.continues({end, entry->hash}) : std::nullopt;
        if (matches == true) {
            entry_store_.change().gaps.remove_through(end);
        }
        copy_rejected_ = matches == false;
    }
    if (copy_rejected_ || entry_store_.state().tip.index >= copy_->index) {
        drop_copy();
    }
}

void GapFiller::drop_copy() {
    copy_.reset();
    writes_.erase(log_copy_key);
}

bool GapFiller::take_next() {
    const std::optional<IndexRange> gap = wanted();
    if (!gap || !waiting_.contains(gap->first)) {
        return false;
    }
    const LogIndex index = gap->first;
    const bool proves_copy = gap_past_copy().has_value();
    const std::optional<LogHash> previous = proves_copy ? copy_->hash : entry_store_.hash_at(index - 1);
    if (!previous) {
        return false;  // the gap has just grown backwards
    }
    StoredEntry entry = std::move(waiting_.extract(index).mapped());
    const std::optional<LogHash> hash = complete_hash(*previous, entry);
    if (!hash || (index == gap->last && !entry_store_.continues({index, *hash}).value_or(true))) {
        on_mismatch({index - 1, *previous}, hash.has_value());
        return false;
    }
    entry.hash = *hash;
    entry_store_.put(index, entry);
    entry_store_.change().gaps.remove_through(index);
    ++entries_refilled_;
    doubted_.first = std::max(doubted_.first, index + 1);
    last_mismatch_ = 0;
    contradicted_.reset();
    if (proves_copy) {
        drop_copy();
    }
    on_stored_(index, entry);
    return true;
}

// An entry that does not follow may be garbage, however often it comes, so it is only fetched again. One that
// follows, and does not lead to the tip, shows that the log itself is of two histories.
void GapFiller::on_mismatch(LogPosition previous, bool follows) {
    const LogIndex index = previous.index + 1;
    if (last_mismatch_ != index) {
        last_mismatch_ = index;
    } else if (gap_past_copy()) {
        copy_rejected_ = true;
        last_mismatch_ = 0;
        drop_copy();
    } else if (follows) {
        entry_store_.halt({.index = index});
    } else {
        contradicted_ = previous;
    }
}

}  // namespace emberline
