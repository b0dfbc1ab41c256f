#include "core/service/event/event_trial.h"

#include <ranges>

namespace emberline {

EventTrial::EventTrial(Events& events, const Records& records, WriteQueue& writes, Instant now)
    : events_(events), raised_("event/on-trial/", records, writes, now) {}

bool EventTrial::has_started_over(const Membership& view) const {
    return view.number < view_ || are_two_foundings(view.lineage.founding, founding_) ||
           are_two_sittings(sitting_at(view.sittings, view_), sitting_);
}

void EventTrial::follow(Instant now, const Membership& view, bool is_provisional) {
    if (!is_provisional) {
        while (!raised_.items().empty()) {
            raised_.erase(raised_.items().begin());
        }
        return;
    }
    for (const SavedEvents::Item& item : events_.waiting().items() | std::views::values) {
        if (raised_.find(item.event) == raised_.items().end() &&
            raised_.items().size() < waiting_events_max) {
            raised_.add(now, item.at(now));
        }
    }
    if (has_started_over(view)) {
        events_.start_over(now, raised_);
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
    for (const SavedEvents::Item& item : raised.items() | std::views::values) {
        if (own_.find(item.event) == own_.items().end()) {
            own_.add(now, item.at(now));
        }
    }
    plan(now);
}

}  // namespace emberline
