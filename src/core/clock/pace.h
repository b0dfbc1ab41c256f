#pragma once

#include "core/port/radio.h"

namespace emberline {

// On a slow radio the node's clock runs slower than real time, and every wait of the protocol with it. What
// a user says or is told is in real time.
class Pace {
public:
    constexpr Pace() = default;
    constexpr explicit Pace(const RadioTiming& radio) : slowdown_(radio.slowdown) {}

    [[nodiscard]] constexpr Duration real(Duration on_clock) const { return on_clock * slowdown_; }
    [[nodiscard]] constexpr Duration real(Stamp ticks) const { return real(ticks * stamp_tick); }
    [[nodiscard]] constexpr Duration on_clock(Duration real) const { return real / slowdown_; }
    [[nodiscard]] constexpr bool is_slowed() const { return slowdown_ > 1; }

private:
    int slowdown_ = 1;
};

}  // namespace emberline
