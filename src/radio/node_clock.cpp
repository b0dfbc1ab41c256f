#include "radio/node_clock.h"

namespace emberline {
namespace {

constexpr std::int64_t billion = 1'000'000'000;
// Past this, elapsed time times the drift could overflow. No run is as long.
constexpr Duration horizon = std::chrono::years{5};

}  // namespace

Instant DriftingClock::reading_at(TrueTime time) const {
    const Duration elapsed = time - booted;
    return origin + elapsed + elapsed * drift_ppb / billion;
}

TrueTime DriftingClock::time_of(Instant reading) const {
    if (reading <= origin) {
        return booted;
    }
    const Duration elapsed = reading - origin;
    if (elapsed > horizon) {
        return forever;
    }
    // Rounding leaves the estimate within a microsecond or two.
    TrueTime time = booted + elapsed - elapsed * drift_ppb / (billion + drift_ppb);
    while (reading_at(time) < reading) {
        ++time;
    }
    while (reading_at(time - Duration{1}) >= reading) {
        --time;
    }
    return time;
}

}  // namespace emberline
