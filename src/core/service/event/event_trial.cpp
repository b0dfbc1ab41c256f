#include "core/service/event/event_trial.h"

#include <ranges>

namespace emberline {

EventTrial::EventTrial(Events& events, const Records& records, WriteQueue& writes, Instant now)
    : events_(events), raised_("event/on-trial/", records, writes, now) {}

bool EventTrial::has_started_over(const Membership& view) const {
    return view.number < view_ || are_two_foundings(view.lineage.founding, founding_) ||
           are_two_sittings(sitting_at(view.sittings, view_), sitting_);
}

void EventTrial::follow(Instant now, const Membership& view, bool is_provisional, HistoryName history) {
    for (const SavedEvents::Item& item : events_.waiting().items() | std::views::values) {
        if (raised_.find(item.event) == raised_.items().end() &&
            raised_.items().size() < waiting_events_max) {
            raised_.add(now, item.at(now));
        }
    }
    const bool has_moved = std::exchange(history_, history).value_or(history) != history;
    if (is_provisional && has_started_over(view)) {
        events_.start_over(now, raised_);
    } else if (has_moved || (events_.is_halted() && !was_halted_)) {
        events_.send_again(now, raised_);
    }
    was_halted_ = events_.is_halted();
    for (auto next = raised_.items().begin(); !is_provisional && next != raised_.items().end();) {
        const auto item = next++;
        if (events_.log_evidence() > item->second.since && !events_.is_waiting(item->second.event.id)) {
            raised_.erase(item);
        }
    }
    view_ = view.number;
    sitting_ = sitting_at(view.sittings, view.number);
    founding_ = view.lineage.founding;
}

// A console keeps what it has listed, since a reader may have seen that, and it may be true.
void Events::start_over(Instant now, const SavedEvents& raised) {
    for (const auto& [key, at] : std::exchange(bulletins_, {})) {
        host_.gossip.retire(key);
    }
    for (auto& [number, item] : heard_.items()) {
        item.due.reset();
        item.bulletin.reset();
        item.is_awaited = false;
        item.is_spread = item.event.unit != host_.config.id;
        heard_.save(number, item);
    }
    send_again(now, raised);
}

void Events::send_again(Instant now, const SavedEvents& raised) {
    for (const SavedEvents::Item& item : raised.items() | std::views::values) {
        if (own_.find(item.event) == own_.items().end()) {
            own_.add(now, item.at(now));
        }
    }
    plan(now);
}

}  // namespace emberline
