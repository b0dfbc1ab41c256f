#include "core/ip/clock_gauge.h"

namespace emberline::ip {

namespace {

// A reading is rounded down to a tick, and the peer's bound may be some seconds old.
constexpr Stamp rounding = 2;
// While a field starts, its clocks change their names several times, and each bridge is flooded.
constexpr Duration steady_min = std::chrono::milliseconds{900};

}  // namespace

void ClockGauge::hear(Instant now, Stamp mesh_time, ClockName own, const Packet& packet) {
    if (!packet.report) {
        return;
    }
    const ClockName theirs = packet.report->clock;
    if (!lead_ || lead_->ahead != theirs || lead_->behind != own) {
        bridge_.reset();
        steady_since_ = now;
    }
    lead_ = ClockLead{theirs, own, packet.time - mesh_time - rounding};
    const std::optional<ClockLead>& back = packet.report->lead;
    if (!back || back->ahead != own || back->behind != theirs || -back->ticks < lead_->ticks) {
        return;
    }
    // The quickest packets of late give the best bounds, unless a clock has stood since.
    Lag lag{back->ticks, -lead_->ticks};
    if (bridge_) {
        const Stamp passed = mesh_time - bridge_->reading;
        const Lag earlier = bridge_->lag.widened(1 + passed - surely_passed(passed));
        const Lag both{std::max(lag.least, earlier.least), std::min(lag.most, earlier.most)};
        lag = both.least <= both.most ? both : lag;
    }
    bridge_ = ClockBridge{own, theirs, mesh_time, lag};
}

std::optional<ClockBridge> ClockGauge::bridge(Instant now) const {
    return now - steady_since_ >= steady_min ? bridge_ : std::nullopt;
}

}  // namespace emberline::ip
