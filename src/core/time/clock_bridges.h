#pragma once

#include <map>

#include "core/clock/clock_name.h"
#include "core/replica/gossip_store.h"

namespace emberline {

// Bounds on how much less some clock reads than the one that is spoken of.
struct Lag {
    Stamp least = 0;
    Stamp most = 0;

    [[nodiscard]] Lag widened(Stamp ticks) const { return {least - ticks, most + ticks}; }
    [[nodiscard]] Lag reversed() const { return {-most, -least}; }
    [[nodiscard]] Stamp width() const { return most - least; }
    [[nodiscard]] Stamp middle() const { return least + width() / 2; }
    [[nodiscard]] Stamp magnitude() const { return std::max(most, -least); }
    [[nodiscard]] Lag operator+(Lag other) const { return {least + other.least, most + other.most}; }
};

// What a round trip over an IP link has shown of the clocks at its ends. This stays true, so a replay does no
// harm.
struct ClockBridge {
    ClockName near{};
    ClockName far{};
    Stamp reading = 0;  // of `near`, then
    Lag lag;            // of `far`
};

// A link's delay is unknown, so its ends cannot share a clock's name. Its gateway floods a bridge instead,
// and whoever has that can date the other side's stamps, within the round trip. A mesh without links has
// none.
class ClockBridges {
public:
    using Lags = std::map<ClockName, Lag>;

    explicit ClockBridges(GossipStore& gossip) : gossip_(gossip) {}

    // Floods a gateway's latest measurement, unless the last one still serves.
    void offer(Stamp mesh_time, NodeId self, NodeId peer, ClockBridge measured);
    // Any notice of the topic `pulse`.
    void hear(Stamp mesh_time, const Notice& notice);
    void retire(Stamp mesh_time);

    [[nodiscard]] bool empty() const { return bridges_.empty(); }
    // Adds the clocks that one bridge joins to those in `known`. False if there are none.
    bool cross(Stamp mesh_time, Lags& known) const;
    // Islands that once were one share a name, and drift apart unnoticed while a link keeps the order going.
    // Two readings of one name may differ by this much more.
    [[nodiscard]] Stamp slack(Stamp mesh_time) const;

private:
    GossipStore& gossip_;
    std::map<NoticeKey, ClockBridge> bridges_;
};

}  // namespace emberline
