#pragma once

#include "core/base/types.h"

namespace emberline {

// The mesh's load, as each node measures it from the fragments that reach it.
class RateEstimator {
public:
    explicit RateEstimator(Instant now) : began_(now), counted_(now) {}

    void count(Instant now, int fragments);

    // Fragments a second: one follows a burst within a second, the other is steady under random arrivals.
    [[nodiscard]] float quick_rate(Instant now) const;
    [[nodiscard]] float steady_rate(Instant now) const;
    // Whether both are within `rate`, allowing for the quick one's noise.
    [[nodiscard]] bool is_below(Instant now, float rate) const;
    // Whether fragments have kept coming for long enough to judge by, and still do.
    [[nodiscard]] bool is_running(Instant now) const;

private:
    Instant began_;
    Instant counted_;
    float quick_ = 0;  // fragments, faded by age
    float steady_ = 0;
};

}  // namespace emberline
