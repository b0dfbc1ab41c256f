#pragma once

#include "core/base/history.h"
#include "core/replica/watermarks.h"
#include "core/service/event/events.h"

namespace emberline {

// A node with a new folder may follow a stray until it sees an order work. If it then starts over, no event
// that it heard there goes with it, and its own, which only a stray may have answered, are sent again.
//
// Any node may be in a history that has ended. So it keeps its own events until its order has worked since,
// and sends them again if it halts or follows another first.
class EventTrial {
public:
    EventTrial(Events& events, const Records& records, WriteQueue& writes, Instant now);

    // Call it after every change, before anything is sent.
    void follow(Instant now, const Membership& view, bool is_provisional, HistoryName history);

private:
    [[nodiscard]] bool has_started_over(const Membership& view) const;

    Events& events_;
    SavedEvents raised_;
    ViewNumber view_ = 0;
    SittingName sitting_{};
    std::uint8_t founding_ = 0;
    std::optional<HistoryName> history_;
    bool was_halted_ = false;
};

}  // namespace emberline
