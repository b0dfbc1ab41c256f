#pragma once

#include "core/port/radio.h"

namespace emberline::airlink {

// The first time from `from` on at which a node with this grid may act.
inline Instant first_wake(const std::optional<WakeGrid>& grid, Instant from) {
    if (!grid) {
        return from;
    }
    const Duration ahead = (grid->origin - from) % grid->period;
    return from + (ahead < Duration::zero() ? ahead + grid->period : ahead);
}

}  // namespace emberline::airlink
