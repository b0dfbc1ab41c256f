#include "core/forward/tempo.h"

#include <cmath>

namespace emberline {

namespace {

constexpr float quick_memory_s = 1.5F;
constexpr float steady_memory_s = 8;
constexpr float quick_allowance = 1.8F;

float faded(float rate, Duration age, float memory_s) {
    return rate * std::exp(-std::chrono::duration<float>(age).count() / memory_s);
}

}  // namespace

void Tempo::count(Instant now, int pieces) {
    quick_ = quick_rate(now) + static_cast<float>(pieces) / quick_memory_s;
    steady_ = steady_rate(now) + static_cast<float>(pieces) / steady_memory_s;
    // The end of a burst must not take the steady rate's whole memory to show.
    steady_ = std::min(steady_, 2 + 2 * quick_);
    counted_ = now;
}

float Tempo::quick_rate(Instant now) const {
    return faded(quick_, now - counted_, quick_memory_s);
}

float Tempo::steady_rate(Instant now) const {
    return faded(steady_, now - counted_, steady_memory_s);
}

bool Tempo::is_below(Instant now, float rate) const {
    return steady_rate(now) < rate && quick_rate(now) < quick_allowance * rate;
}

}  // namespace emberline
