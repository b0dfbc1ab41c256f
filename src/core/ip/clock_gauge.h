#pragma once

#include "core/ip/packet.h"
#include "core/time/clock_bridges.h"

namespace emberline::ip {

// Bounds how far one peer's clock is ahead of this node's. A report was sent before it came, which is a least
// lead of its sender's clock. Each end tells the other that bound, so each has both. A delay only widens
// them.
class ClockGauge {
public:
    void hear(Instant now, Stamp mesh_time, ClockName own, const Packet& packet);
    // For the next report.
    [[nodiscard]] std::optional<ClockLead> lead() const { return lead_; }
    // Nothing until both ends have kept their clocks for a while. It is as of the last report.
    [[nodiscard]] std::optional<ClockBridge> bridge(Instant now) const;

private:
    std::optional<ClockLead> lead_;
    std::optional<ClockBridge> bridge_;
    Instant steady_since_;
};

}  // namespace emberline::ip
