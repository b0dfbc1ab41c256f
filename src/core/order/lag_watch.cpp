#include "core/order/lag_watch.h"

namespace emberline::ordering {

namespace {

using namespace std::chrono_literals;

// Where waits are short, doubling the longest leaves too little room for a few lost frames.
constexpr Duration patience_margin = 400ms;

struct Patience {
    Duration least;
    Duration most;

    [[nodiscard]] Duration given(const RecentPeak& peak) const {
        return std::clamp(2 * peak.get() + patience_margin, least, most);
    }
};

// Under load every clock is on its way already. A lone parcel must first wake the far side of the mesh.
constexpr Patience busy_clock_patience{1200ms, 6s};
constexpr Patience quiet_clock_patience{3s, 6s};
constexpr std::uint64_t busy_backlog = 8;
// In overload, parcels trail the marks that count them by seconds.
constexpr Patience parcel_patience{4s, 15s};

constexpr Duration nearly(Duration patience) {
    return patience * 3 / 4;
}

constexpr Duration view_grace = 1500ms;
constexpr Duration peak_window = 15s;
constexpr Duration crossing_min = 1s;
constexpr Duration crossing_max = 3s;

}  // namespace

void RecentPeak::add(Instant now, Duration wait) {
    if (now >= window_end_) {
        previous_ = std::exchange(current_, Duration{});
        window_end_ = now + peak_window;
    }
    current_ = std::max(current_, wait);
}

void LagWatch::restart(Instant now) {
    lanes_ = {};
    laggards_ = suspects_ = 0;
    grace_end_ = now + view_grace;
}

Duration LagWatch::crossing() const {
    return std::clamp(clock_peak_.get(), crossing_min, crossing_max);
}

void LagWatch::track(Instant now, std::optional<Wait>& wait, Stamp reached, Stamp wanted,
                     RecentPeak& peak) const {
    if (wait && reached > wait->past) {
        peak.add(now, now - wait->since);
        wait.reset();
    }
    if (!wait && reached < wanted) {
        wait = Wait{wanted - 1, std::max(now, grace_end_)};
    }
}

LaneSet LagWatch::update(Timers& timers, const Timeline& timeline) {
    laggards_ = suspects_ = 0;

    const Instant now = timers.now();
    const bool busy = timeline.backlog() >= busy_backlog;
    const Patience clock_patience = busy ? busy_clock_patience : quiet_clock_patience;
    LaneSet overdue = 0;
    const auto judge = [&](std::size_t lane, const std::optional<Wait>& wait, Patience patience,
                           const RecentPeak& peak) {
        if (wait) {
            overdue |= timers.reached(wait->since + patience.given(peak)) ? bit(lane) : 0;
            laggards_ |= now >= wait->since + nearly(patience.given(peak)) ? bit(lane) : 0;
            suspects_ |= now >= wait->since + nearly(patience.least) ? bit(lane) : 0;
        }
    };
    for (std::size_t lane = 0; lane < timeline.view().sources.size(); ++lane) {
        if (!timeline.view().has_source(lane)) {
            continue;
        }
        LaneWaits& waits = lanes_[lane];
        const Stamp proven = timeline.proven(lane);
        const Stamp clock = std::max(timeline.marks().sources[lane].clock, proven);
        track(now, waits.clock, clock, timeline.newest_work(), clock_peak_);
        track(now, waits.parcels, proven, std::min(proven + 1, clock), parcel_peak_);
        if (timeline.backlog() == 0) {
            waits = {};  // marks stop travelling, and nothing needs them
        }
        judge(lane, waits.clock, clock_patience, clock_peak_);
        judge(lane, waits.parcels, parcel_patience, parcel_peak_);
    }
    return overdue;
}

}  // namespace emberline::ordering
