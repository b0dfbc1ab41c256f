// Ties mesh time to the wall clock.
#pragma once

#include <algorithm>
#include <utility>

#include "airlink/link/messages.h"
#include "airlink/link/timing.h"
#include "scenario/scenario.h"

namespace emberline::airlink {

class Pace {
public:
    // `speed` is the most mesh seconds to a second on the wall.
    Pace(double speed, TrueTime now, WallTime wall)
        : speed_(speed), start_(now), origin_(now), origin_on_wall_(wall) {}

    // How far mesh time may have got by `wall`. A short lag is made up later. A longer one is given up, so
    // that the mesh does not race after a stall.
    TrueTime allowed(TrueTime now, WallTime wall) {
        const TrueTime due =
            origin_ + std::chrono::duration_cast<Duration>((wall - origin_on_wall_) * speed_);
        const Duration given_up = std::max(due - now - lag_max, Duration::zero());
        origin_ -= given_up;
        return due - given_up;
    }

    [[nodiscard]] WallTime wall_time_of(TrueTime time) const {
        return origin_on_wall_ + std::chrono::ceil<WallDuration>((time - origin_) / speed_);
    }

    [[nodiscard]] TrueTime start() const { return start_; }

private:
    // Longer than the hiccups of a busy host's scheduler and disk.
    static constexpr Duration lag_max = std::chrono::milliseconds{500};

    double speed_;
    TrueTime start_;
    TrueTime origin_;
    WallTime origin_on_wall_;
};

// Measures the speed that people see.
class SpeedGauge {
public:
    // True once a period, when speed() has a new value.
    bool update(TrueTime now, WallTime wall) {
        if (since_ && wall - since_->second < period) {
            return false;
        }
        if (since_) {
            speed_ = to_seconds(now - since_->first) /
                     std::chrono::duration<double>{wall - since_->second}.count();
        }
        return std::exchange(since_, {{now, wall}}).has_value();
    }
    [[nodiscard]] double speed() const { return speed_; }

private:
    static constexpr std::chrono::seconds period{2};

    std::optional<std::pair<TrueTime, WallTime>> since_;
    double speed_ = 1;
};

}  // namespace emberline::airlink
