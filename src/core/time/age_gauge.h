#pragma once

#include "core/clock/pace.h"
#include "core/entry/entry.h"

namespace emberline {

// What the clock that made a stamp reads now.
struct ClockReading {
    std::optional<Stamp> least;
    std::optional<Stamp> most;
};

// Turns that into bounds on an entry's age, and judges its expiry by them. `view_start` is that of the
// entry's view, or of any later one.
[[nodiscard]] Freshness gauge_age(ClockReading reading, Stamp view_start, const Entry& entry, Pace pace = {});

}  // namespace emberline
