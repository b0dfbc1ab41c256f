#include "airlink/write_pacer.h"

#include <algorithm>

namespace emberline::airlink {

namespace {

// Asking the medium for a turn when a write ends would cost a datagram more than looking in on it.
constexpr Duration look_period = std::chrono::milliseconds{4};

}  // namespace

void WritePacer::start(Instant now, WallTime wall, Duration time_min) {
    time_min_ = time_min;
    started_ = now;
    started_on_wall_ = wall;
    due_.reset();
    holding_ = true;
}

void WritePacer::finish(WallTime wall) {
    due_ = started_ + std::max(std::min(std::chrono::ceil<Duration>(wall - started_on_wall_), write_time_max),
                               time_min_);
    holding_ = false;
}

bool WritePacer::holds_time(Instant now) const {
    return holding_ && now >= started_ + write_time_max;
}

std::optional<Instant> WritePacer::next_look(Instant now, const std::optional<WakeGrid>& grid) const {
    if (!due_ && !holding_) {
        return std::nullopt;
    }
    return next_on_grid(grid, due_.value_or(now + look_period));
}

}  // namespace emberline::airlink
