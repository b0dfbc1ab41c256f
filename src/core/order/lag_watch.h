#pragma once

#include "core/order/timeline.h"
#include "core/order/timers.h"

namespace emberline::ordering {

// The longest of the waits that ended lately.
class RecentPeak {
public:
    void add(Instant now, Duration wait);
    [[nodiscard]] Duration get() const { return std::max(current_, previous_); }

private:
    Instant window_end_ = Instant::min();
    Duration current_{};
    Duration previous_{};
};

// Tells a source that holds the order back from a mesh that is merely slow, by comparing each wait with
// those that ended well. It waits for two things: a source's clock, and the parcels that its marks count.
class LagWatch {
public:
    // Forgets the waits under way, and allows for the new view's trip to the sources.
    void restart(Instant now);
    // The lanes that have been waited for too long.
    [[nodiscard]] LaneSet update(Timers& timers, const Timeline& timeline);
    // Those, and the ones that nearly have: sources that fail together should be dropped together.
    [[nodiscard]] LaneSet laggards() const { return laggards_; }
    // The lanes that the least patient voter could rightly call laggards.
    [[nodiscard]] LaneSet suspects() const { return suspects_; }
    // The time that news takes to cross the mesh, generously.
    [[nodiscard]] Duration crossing() const;

private:
    struct Wait {
        Stamp past = 0;  // it ends when the lane gets past this
        Instant since;
    };
    struct LaneWaits {
        std::optional<Wait> clock;
        std::optional<Wait> parcels;
    };

    void track(Instant now, std::optional<Wait>& wait, Stamp reached, Stamp wanted, RecentPeak& peak) const;

    std::array<LaneWaits, consoles_max> lanes_;
    RecentPeak clock_peak_;
    RecentPeak parcel_peak_;
    Instant grace_end_;
    LaneSet laggards_ = 0;
    LaneSet suspects_ = 0;
};

}  // namespace emberline::ordering
