#include "core/ip/log_sync.h"

#include <utility>

#include "core/base/backoff.h"

namespace emberline::ip {

namespace {

using namespace std::chrono_literals;

// Messages that are on their way make a checkpoint needless.
constexpr Backoff checkpoint_gap{.first = 1s, .longest = 30s};
// Another peer may have what this one lacked.
constexpr Duration fetch_gap = 2s;
// A peer that has the entries keeps the turn for so many fetches, and then waits for the others.
constexpr unsigned fetches_per_turn = 8;

}  // namespace

void LogSync::hear(Instant now, const Packet& packet, const Flow& flow) {
    their_tip_ = packet.report ? packet.report->claim.tip.index : their_tip_;
    owes_checkpoint_ = owes_checkpoint_ || packet.wants_checkpoint;
    owed_ = packet.want ? packet.want : owed_;
    if (ProxyFetcher* const errands = packet.want ? radio_.errands(now) : nullptr) {
        errands->hear_peer(now, peer_, packet.want.value());
    }
    take_entries(now, packet);
    const Progress theirs{packet.view, packet.commit_point.messages};
    if (!packet.checkpoint.empty() && checkpoints_asked_ > 0) {
        order_.adopt(now, packet.checkpoint);
    }
    watch_lead(now, theirs, flow.patience());
}

void LogSync::watch_lead(Instant now, Progress theirs, Duration patience) {
    if (std::exchange(own_, progress()) != progress() || theirs <= progress()) {
        behind_since_.reset();
        checkpoints_asked_ = 0;
    }
    if (theirs <= progress()) {
        return;
    }
    behind_since_ = behind_since_.value_or(now);
    if (now - *behind_since_ > checkpoint_gap.least_after(checkpoints_asked_) + patience) {
        behind_since_ = now;
        ++checkpoints_asked_;
        wants_checkpoint_ = true;
    }
}

LogFeed& LogSync::with_errands(Instant now) {
    ProxyFetcher* const errands = radio_.errands(now);
    return errands != nullptr ? *errands : log_;
}

std::optional<IndexRange> LogSync::lack(Instant now, bool of_errand) {
    if (!of_errand) {
        return log_.first_gap();
    }
    const ProxyFetcher* const errands = radio_.errands(now);
    return errands != nullptr ? errands->errand_to(peer_) : std::nullopt;
}

void LogSync::take_entries(Instant now, const Packet& packet) {
    if (!packet.entries || !gap_at_asking_) {
        return;
    }
    LogFeed& taker = asked_for_errand_ ? with_errands(now) : log_;
    LogIndex index = packet.entries->first;
    for (const Bytes& entry : packet.entries->packed) {
        if (packet.view == order_.membership().number) {
            taker.hear_entry(index++, entry);
        }
    }
    if (packet.entries->is_last) {
        const std::optional<IndexRange> gap = lack(now, asked_for_errand_);
        const bool was_vain = gap && gap->first == gap_at_asking_->first;
        fetches_from_ = was_vain ? now + fetch_gap : now;
        fruitful_in_a_row_ = was_vain ? 0 : (fruitful_in_a_row_ + 1) % fetches_per_turn;
        gap_at_asking_.reset();
    }
}

std::optional<IndexRange> LogSync::lack_within_tip(Instant now, bool of_errand) {
    const std::optional<IndexRange> gap = lack(now, of_errand);
    return gap && gap->first <= their_tip_ ? gap : std::nullopt;
}

std::optional<Instant> LogSync::waits_since(Instant now) {
    if (now < fetches_from_ || (!lack_within_tip(now, false) && !lack_within_tip(now, true))) {
        return std::nullopt;
    }
    return fruitful_in_a_row_ > 0 ? Instant::min() : fetches_from_;
}

void LogSync::write(Instant now, Packet& packet, const Flow& flow, bool has_turn) {
    if (flow.room() == 0) {
        return;
    }
    packet.wants_checkpoint = std::exchange(wants_checkpoint_, false);
    if (std::exchange(owes_checkpoint_, false) && !log_.is_halted()) {
        packet.checkpoint = order_.checkpoint(false);
    }
    if (has_turn && !is_fetching()) {
        ask(now, packet);
    }
    serve(now, packet, flow.refill_room());
}

// An errand and the node's own gap take turns, so neither waits for the other.
void LogSync::ask(Instant now, Packet& packet) {
    for (const bool for_errand : {!asked_for_errand_, asked_for_errand_}) {
        if (const std::optional<IndexRange> gap = lack_within_tip(now, for_errand)) {
            gap_at_asking_ = gap;
            asked_for_errand_ = for_errand;
            packet.want = IndexRange{gap->first, std::min(gap->last, gap->first + wanted_entries_max - 1)};
            return;
        }
    }
}

void LogSync::serve(Instant now, Packet& packet, std::size_t room) {
    if (!owed_ || room == 0) {
        return;
    }
    LogFeed& held = with_errands(now);
    IndexRange& owed = *owed_;
    Entries entries{owed.first};
    for (std::size_t used = 0; used < room && !entries.is_last; ++owed.first) {
        std::optional<Bytes> entry =
            held.has_entry(owed.first) ? held.packed_entry(owed.first) : std::nullopt;
        entries.is_last = !entry || owed.first == owed.last;
        if (entry) {
            used += entry->size();
            entries.packed.push_back(std::move(*entry));
        }
    }
    if (entries.is_last) {
        owed_.reset();
    }
    packet.entries = std::move(entries);
}

}  // namespace emberline::ip
