#include "core/transport/send/scheduler.h"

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
        entry.has_bid = offer.has_value();
        if (!offer) {
            continue;
        }
        if (turn.is_own() && entry.losses >= offer->patience) {
            offer->priority = std::max(offer->priority, priority::pressing + 1);
        }
        if (!best || offer->priority > best->priority) {
            best = std::move(offer);
            winner = &entry;
        }
    }
    if (!best) {
        return std::nullopt;
    }
    // If booked slots counted, all would be overdue in each of the few others, and the first would take them
    // all.
    if (turn.is_own() && best->priority < priority::booked) {
        for (Entry& entry : entries_) {
            entry.losses += entry.has_bid && entry.losses < Bid::never_overdue - 1 ? 1 : 0;
        }
        winner->losses = 0;
    }
    last_ = winner->sender;
    return best->send();
}

void Scheduler::on_send_skipped(Instant now) {
    if (last_ != nullptr) {
        last_->on_send_skipped(now);
    }
}

}  // namespace emberline
