#include "core/replica/log/log.h"

#include <utility>

#include "core/base/require.h"

namespace emberline::replica {
namespace {

// Disk format 3 has no bound for a late start. Once the log has an entry, that entry's stamp is a nearer
// one.
void bound_former_base(EntryStore& store, const LogState& log, std::optional<Stamp> tip_bound) {
    if (tip_bound && !log.base_bound && log.base.index > 0 && log.tip == log.base) {
        store.change().base_bound = tip_bound;
    }
}

}  // namespace

Log::Log(const LogRecords& records, const LogReader& reader, WriteQueue& writes, EntryListener on_entry,
         const Caps& caps)
    : writes_(writes),
      on_entry_(std::move(on_entry)),
      entry_store_(records.state, reader, writes, caps.unsaved_entries),
      filler_(entry_store_, writes, records.copy,
              [this](LogIndex index, const StoredEntry& entry) { announce(index, entry); }),
      blank_(records.blank),
      inherited_(records.inherited),
      late_start_ordered_(records.late_start_ordered),
      delivered_(state().judged.index),
      reported_(delivered_),
      first_live_(state().tip.index + 1) {
    entry_store_.reread_damaged();
}

void Log::append(NodeId console, const Message& message) {
    require(message.kind != MessageKind::control, "only commands reach the log");
    bound_former_base(entry_store_, state(), tip_bound_);
    tip_bound_ = message.stamp;
    spend_late_start_order();
    for (Draft& command : split(message)) {
        append_entry({.console = console,
                      .stamp = message.stamp,
                      .kind = command.kind,
                      .body = std::move(command.body)});
    }
}

void Log::append_entry(StoredEntry entry) {
    LogState& log = entry_store_.change();
    entry.hash = chain(log.tip.hash, entry);
    log.tip = {log.tip.index + 1, entry.hash};
    if (entry_store_.has_room()) {
        entry_store_.put(log.tip.index, entry);
    } else {
        log.gaps.add({log.tip.index, log.tip.index});
        first_live_ = log.tip.index + 1;
    }
    announce(log.tip.index, entry);
}

void Log::jump_to(LogPosition position) {
    // Nothing shows yet that what a provisional log has fetched leads there.
    if (is_provisional() && position != tip()) {
        is_halted() || position.index <= tip().index
            ? start_over()
            : filler_.doubt_after(std::max(inherited_, state().base.index));
    }
    LogState& log = entry_store_.change();
    if (position.index > log.tip.index) {
        log.gaps.add({log.tip.index + 1, position.index});
        log.tip = position;
        first_live_ = position.index + 1;
        last_jump_ = {position.index, tip_bound_};
    } else if (position != log.tip) {
        // The checkpoint is ahead of our commit point, so in one history its log is not shorter than ours.
        entry_store_.halt({.index = position.index});
    }
    filler_.advance();  // an imported copy may close the gap
    spend_late_start_order();
}

std::optional<Stamp> Log::stamp_bound(LogIndex index) const {
    const std::optional<StoredEntry> next =
        entry_store_.holds(index + 1) ? entry_store_.peek(index + 1) : std::nullopt;
    std::optional<Stamp> noted = index <= last_jump_.first ? last_jump_.second : std::nullopt;
    if (index <= state().base.index) {
        noted = state().base_bound;
    }
    return next ? std::min(next->stamp, noted.value_or(next->stamp)) : noted;
}

bool Log::is_whole() const {
    return state().gaps.empty() && state().base.index == 0 && !is_halted();
}

bool Log::is_provisional() const {
    return !has_seen_order_ && state().judged.index <= std::max(inherited_, state().base.index);
}

IndexRange Log::readable() const {
    const LogIndex sure = is_provisional() ? inherited_ : log_index_max;
    return {std::min(state().base.index, sure) + 1, std::min(delivered_, sure)};
}

bool Log::keeps_back(LogIndex index) const {
    return holds_back_ || (is_provisional() && index > inherited_ && index < first_live_);
}

void Log::set_has_seen_order(bool has_seen) {
    if (has_seen && keeps_back(state().judged.index + 1)) {
        std::ignore = entry_store_.change();  // which brings the next step
    }
    has_seen_order_ = has_seen;
}

void Log::set_holds_back(bool holds_back) {
    holds_back_ = holds_back;
    std::ignore = entry_store_.change();  // which brings the next step
}

void Log::set_hesitates(bool hesitates) {
    if (!hesitates && is_hesitating()) {
        std::ignore = entry_store_.change();  // which brings the next step
    }
    hesitates_ = hesitates;
}

void Log::end_at(LogPosition last) {
    LogState& log = entry_store_.change();
    log.tip = last;
    log.gaps.remove_after(last.index);
    log.fork.reset();
    first_live_ = last.index + 1;
    filler_.doubt_after(last.index);
    filler_.advance();
}

void Log::start_over() {
    LogState& log = entry_store_.change();
    if (log.base.index > 0) {
        late_start_ordered_ = true;
        log = blank_;
    }
    end_at(blank_.tip);
}

bool Log::has_entry(LogIndex index) const {
    return !is_halted() &&
           ((entry_store_.holds(index) && !is_in_doubt(index)) || filler_.waiting(index) != nullptr);
}

std::optional<Bytes> Log::packed_entry(LogIndex index) {
    return has_entry(index) ? presumed_entry(index) : std::nullopt;
}

// The wider an entry's stamp, the fewer bits of its hash it has. So garbage must not choose that width.
void Log::hear_entry(LogIndex index, ByteView packed) {
    constexpr Stamp first_year = Stamp{1} << 32U;
    constexpr Stamp any_time = Stamp{1} << 40U;
    const Stamp bound = tip_bound_ && index > inherited_ ? std::max(*tip_bound_, first_year) : any_time;
    if (std::optional<StoredEntry> entry = unpack(packed); entry && entry->stamp <= bound) {
        filler_.hear(index, std::move(*entry));
    }
}

void Log::doubt_past() {
    ++doubts_;
    filler_.doubt_past();
}

std::optional<Bytes> Log::presumed_entry(LogIndex index) {
    if (is_halted()) {
        return std::nullopt;
    }
    if (const StoredEntry* waiting = filler_.waiting(index)) {
        return pack(*waiting);
    }
    const std::optional<StoredEntry> entry = entry_store_.read(index);
    return entry ? std::optional{pack(*entry)} : std::nullopt;
}

Match Log::hear_tip(NodeId neighbour, LogPosition theirs) {
    const std::optional<LogHash> ours = hash_at(theirs.index);
    if (ours && *ours != theirs.hash) {
        return Match::different;
    }
    if (ours && is_halted() && state().fork->neighbour == neighbour && theirs.index > inherited_) {
        stand_by(theirs.index);  // the log that differed has been emptied, and its node has taken this one
    }
    highest_tip_heard_ = std::max(highest_tip_heard_, theirs.index);
    return ours ? Match::same : Match::unknown;
}

void Log::stand_by(LogIndex index) {
    if (is_halted() && state().fork->neighbour != no_node && index >= state().fork->index &&
        !contradicted()) {
        entry_store_.change().fork.reset();
    }
}

void Log::start_at_present() {
    skip_gaps();
    // A node that has not heard the mesh in this boot does not know where the present is.
    late_start_ordered_ = !has_heard_mesh_;
    if (late_start_ordered_) {
        writes_.put(log_late_start_key, {});
    }
}

void Log::spend_late_start_order() {
    has_heard_mesh_ = true;
    if (std::exchange(late_start_ordered_, false)) {
        writes_.erase(log_late_start_key);
        skip_gaps();
    }
}

void Log::skip_gaps() {
    if (!state().gaps.empty() && !is_halted()) {
        LogState& log = entry_store_.change();
        log.base = log.judged = log.tip;
        log.base_bound = tip_bound_;
        log.gaps = {};
        filler_.advance();
    }
}

void Log::step() {
    bound_former_base(entry_store_, state(), tip_bound_);
    for (; !unsaved_.empty() && writes_.is_durable(unsaved_.front().write); unsaved_.pop_front()) {
        delivered_ = unsaved_.front().judged;
    }
    if (rereads_after_ && writes_.is_durable(*rereads_after_)) {
        rereads_after_.reset();
        entry_store_.reread_damaged();
    }
    filler_.advance();
    while (judge_next()) {
    }
    if (unsaved_.empty()) {
        on_idle();
    }
    if (entry_store_.has_changed()) {
        const WriteId write = entry_store_.save();
        if (std::exchange(damage_seen_, entry_store_.entries_damaged()) != entry_store_.entries_damaged()) {
            rereads_after_ = write;
        }
        if (!unsaved_.empty() && unsaved_.back().write == write) {
            unsaved_.pop_back();
        }
        unsaved_.push_back({write, state().judged.index});
    }
}

bool Log::judge_next() {
    const LogPosition judged = state().judged;
    const LogIndex index = judged.index + 1;
    // Closing one gap can free millions of entries, so only a few are judged for each write.
    if (is_halted() || hesitates_ || keeps_back(index) || index > delivered_ + entries_read_at_once_max) {
        return false;
    }
    std::optional<StoredEntry> stored = entry_store_.read(index);
    if (!stored) {
        return false;
    }
    if (chain(judged.hash, *stored) != stored->hash) {
        entry_store_.mark_damaged(index);
        return false;
    }
    if (lacks_end_of_pack(index, *stored)) {
        return false;
    }
    if (!take_in_order(index, *stored)) {
        entry_store_.halt({.index = index});
        return false;
    }
    if (!judge(index, *stored)) {
        return false;
    }
    entry_store_.change().judged = {index, stored->hash};
    announce(index, *stored);
    return true;
}

// A pack's signature is in its last entry, and nobody can tell what the others are worth without it.
bool Log::lacks_end_of_pack(LogIndex index, const StoredEntry& entry) const {
    const std::vector<IndexRange>& gaps = state().gaps.ranges();
    const auto gap = std::ranges::upper_bound(gaps, index, {}, &IndexRange::first);
    if (gap == gaps.end() || gap->first - index >= message_entries_max) {
        return false;
    }
    for (std::optional<StoredEntry> next = entry; next && framing_of(*next) == Framing::inside;
         next = entry_store_.peek(index)) {
        if (++index == gap->first) {
            return true;
        }
    }
    return false;
}

// A proof names no index, so only its stamp keeps an old command from being refilled as a new one.
bool Log::take_in_order(LogIndex index, const StoredEntry& entry) {
    const auto place_of = [this](LogIndex at, const StoredEntry& stored) {
        return Place{at, {stored.stamp, stored.console}, framing_of(stored) == Framing::last};
    };
    std::optional<Place> before = std::exchange(last_judged_, place_of(index, entry));
    if (index - 1 <= std::max(inherited_, state().base.index)) {
        return true;
    }
    if (!before || before->index != index - 1) {
        const std::optional<StoredEntry> stored = entry_store_.peek(index - 1);
        before = stored ? std::optional{place_of(index - 1, *stored)} : std::nullopt;
    }
    const std::pair order{entry.stamp, entry.console};
    return !before || (before->ends_message ? order > before->order : order >= before->order);
}

std::optional<IndexRange> Log::take_delivered() {
    if (reported_ == delivered_) {
        return std::nullopt;
    }
    const IndexRange fresh{std::max(std::exchange(reported_, delivered_) + 1, first_index()), delivered_};
    return fresh.first <= fresh.last ? std::optional{fresh} : std::nullopt;
}

void Log::announce(LogIndex index, const StoredEntry& entry) const {
    if (on_entry_ && !keeps_back(index)) {
        on_entry_(index, entry);
    }
}

}  // namespace emberline::replica
