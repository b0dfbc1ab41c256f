#pragma once

#include "core/service/command/entry.h"
#include "core/time/pace.h"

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
