#include "core/transport/scheduler.h"

#include <algorithm>

namespace emberline {

Scheduler::Scheduler(std::initializer_list<Sender*> senders) {
    for (Sender* const sender : senders) {
        entries_.push_back({sender});
    }
}

Slot Scheduler::next_slot(Instant now, Slot first, Slot owned) const {
    Slot next = owned;
    for (const Entry& entry : entries_) {
        next = std::clamp(entry.sender->borrows_at(now, first).value_or(next), first, next);
    }
    return next;
}

std::optional<Send> Scheduler::use(const Turn& turn) {
    if (turn.access == Access::closed) {
        return std::nullopt;
    }
    std::optional<Bid> best;
    Entry* winner = nullptr;
    for (Entry& entry : entries_) {
        std::optional<Bid> offer = entry.sender->offer(turn);
        if (!offer) {
            continue;
        }
        if (turn.is_own() && entry.losses >= offer->patience) {
            offer->priority = std::max(offer->priority, priority::pressing + 1);
        }
        entry.losses += turn.is_own() && entry.losses < Bid::never_overdue - 1 ? 1 : 0;
        if (!best || offer->priority > best->priority) {
            best = std::move(offer);
            winner = &entry;
        }
    }
    if (!best) {
        return std::nullopt;
    }
    winner->losses = turn.is_own() ? 0 : winner->losses;
    last_ = winner->sender;
    return best->send();
}

void Scheduler::on_send_skipped(Instant now) {
    if (last_ != nullptr) {
        last_->on_send_skipped(now);
    }
}

}  // namespace emberline
