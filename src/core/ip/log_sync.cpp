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

}  // namespace

void LogSync::hear(Instant now, const Packet& packet, const Flow& flow) {
    is_apart_ = are_of_two_histories(packet.view, order_.membership().number);
    their_tip_ = packet.report ? packet.report->claim.tip.index : their_tip_;
    owes_checkpoint_ = owes_checkpoint_ || packet.wants_checkpoint;
    owed_ = packet.want ? packet.want : owed_;
    take_entries(now, packet);
    if (!packet.checkpoint.empty() && checkpoints_asked_ > 0) {
        order_.adopt(now, packet.checkpoint);
    }
    watch_lead(now, {packet.view, packet.commit_point.messages}, flow.patience());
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

void LogSync::take_entries(Instant now, const Packet& packet) {
    if (!packet.entries || !gap_at_asking_) {
        return;
    }
    LogIndex index = packet.entries->first;
    for (const Bytes& entry : packet.entries->packed) {
        if (packet.view == order_.membership().number) {
            log_.hear_entry(index++, entry);
        }
    }
    if (packet.entries->is_last) {
        const std::optional<IndexRange> gap = log_.first_gap();
        fetches_from_ = gap && gap->first == gap_at_asking_->first ? now + fetch_gap : now;
        gap_at_asking_.reset();
    }
}

void LogSync::write(Instant now, Packet& packet, const Flow& flow, bool may_fetch) {
    if (flow.room() == 0) {
        return;
    }
    packet.wants_checkpoint = std::exchange(wants_checkpoint_, false);
    if (std::exchange(owes_checkpoint_, false)) {
        packet.checkpoint = order_.checkpoint(false);
    }
    if (may_fetch && !is_fetching() && !is_apart_ && now >= fetches_from_) {
        if (const std::optional<IndexRange> gap = log_.first_gap(); gap && gap->first <= their_tip_) {
            gap_at_asking_ = gap;
            packet.want = IndexRange{gap->first, std::min(gap->last, gap->first + wanted_entries_max - 1)};
        }
    }
    serve(packet, flow.refill_room());
}

void LogSync::serve(Packet& packet, std::size_t room) {
    if (!owed_ || room == 0) {
        return;
    }
    IndexRange& owed = *owed_;
    Entries entries{owed.first};
    for (std::size_t used = 0; used < room && !entries.is_last; ++owed.first) {
        std::optional<Bytes> entry =
            log_.has_entry(owed.first) ? log_.packed_entry(owed.first) : std::nullopt;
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
