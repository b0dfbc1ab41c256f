#pragma once

#include "scenario/scenario.h"

namespace emberline {

inline constexpr std::int64_t drift_ppb_max = 40'000;

// One boot's clock. Plain data, so that a medium can hand it to the process that stands for the node.
struct DriftingClock {
    TrueTime booted{};
    Instant origin;              // its reading then
    std::int64_t drift_ppb = 0;  // how much faster than true time it runs

    [[nodiscard]] Instant reading_at(TrueTime time) const;
    // The first true time at which it reads `reading` or more; `forever` if that is years away.
    [[nodiscard]] TrueTime time_of(Instant reading) const;
};

}  // namespace emberline
