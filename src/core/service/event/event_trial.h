#pragma once

#include "core/replica/watermarks.h"
#include "core/service/event/events.h"

namespace emberline {

// A node with a new folder may follow a stray until it sees an order work. If it then starts over, no event
// that it heard there goes with it, and its own, which only a stray may have answered, are sent again.
class EventTrial {
public:
    EventTrial(Events& events, const Records& records, WriteQueue& writes, Instant now);

    // Call it after every change, before anything is sent.
    void follow(Instant now, const Membership& view, bool is_provisional);

private:
    [[nodiscard]] bool has_started_over(const Membership& view) const;

    Events& events_;
    SavedEvents raised_;
    ViewNumber view_ = 0;
    SittingName sitting_{};
    std::uint8_t founding_ = 0;
};

}  // namespace emberline
