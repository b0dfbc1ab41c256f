#include "core/base/rate_estimator.h"

#include <cmath>

namespace emberline {

using namespace std::chrono_literals;

namespace {

constexpr Duration quick_memory = 1500ms;
constexpr Duration steady_memory = 8s;
constexpr float quick_allowance = 1.8F;
// After a lull the rates start afresh, so that a burst shows within its first few fragments.
constexpr Duration lull = 8s;
constexpr Duration lone_lull = 1s;
constexpr Duration sample_min = 250ms;
constexpr Duration run_up = 2s;

float fade(Duration age, Duration memory) {
    return std::exp(-std::chrono::duration<float>(age) / memory);
}

float rate_of(float fragments, Duration sampled, Duration memory) {
    return fragments /
           (std::chrono::duration<float>(memory).count() * (1 - fade(std::max(sample_min, sampled), memory)));
}

}  // namespace

void RateEstimator::count(Instant now, int fragments) {
    if (fragments > 0 && now - counted_ > (steady_ > 0 ? lull : lone_lull)) {
        *this = RateEstimator{now};
    } else if (fragments > 0) {
        quick_ = quick_ * fade(now - counted_, quick_memory) + static_cast<float>(fragments);
        steady_ = steady_ * fade(now - counted_, steady_memory) + static_cast<float>(fragments);
        // The end of a burst must not take the steady rate's whole memory to show.
        steady_ *= std::min(1.F, (2 + 2 * rate_of(quick_, now - began_, quick_memory)) /
                                     rate_of(steady_, now - began_, steady_memory));
        counted_ = now;
    }
}

float RateEstimator::quick_rate(Instant now) const {
    return rate_of(quick_ * fade(now - counted_, quick_memory), now - began_, quick_memory);
}

float RateEstimator::steady_rate(Instant now) const {
    return rate_of(steady_ * fade(now - counted_, steady_memory), now - began_, steady_memory);
}

bool RateEstimator::is_running(Instant now) const {
    return steady_ > 0 && now - began_ > run_up && now - counted_ < lull;
}

bool RateEstimator::is_below(Instant now, float rate) const {
    return steady_rate(now) < rate && quick_rate(now) < quick_allowance * rate;
}

}  // namespace emberline
