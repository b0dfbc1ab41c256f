#include "core/order/lag_watch.h"

#include <boost/container/static_vector.hpp>

namespace emberline::ordering {

using namespace std::chrono_literals;

struct LagWatch::Patience {
    Duration least;
    Duration most;
    int peak_percent = 200;                           // of the longest recent wait
    Duration beyond_delay = std::chrono::seconds{1};  // at least, while the transport holds marks back
};

namespace {

// Where waits are short, doubling the longest leaves too little room for a few lost frames.
constexpr Duration patience_margin = 400ms;
// With this many parcels waiting, every clock is on its way already. A lone parcel must first wake the
// far side of the mesh.
constexpr std::uint64_t busy_backlog = 6;
// A quiet mesh is given time to wake anyway, and the view travels meanwhile.
constexpr Duration busy_view_grace = 1500ms;
constexpr Duration quiet_view_grace = 400ms;
constexpr Duration cold_view_grace = 10s;
// A window closes only once it has seen enough waits, so a quiet mesh remembers for longer.
constexpr Duration window_time = 8s;
constexpr int window_waits = 100;
// A wait this long, while a quiet mesh brought other marks quickly, was the source's own outage. To learn
// from it would let a flapping console teach the voters to wait for it every time.
constexpr Duration outage_min = 2s;
constexpr Duration crossing_min = 1s;
constexpr Duration crossing_max = 4s;

constexpr Duration nearly(Duration patience) {
    return patience * 3 / 4;
}

Stamp clock_of(const Timeline& timeline, std::size_t lane) {
    return std::max(timeline.marks().sources[lane].clock, timeline.proven(lane));
}

// The stamp that three quarters of the sources' clocks have reached.
Stamp pack_clock(const Timeline& timeline) {
    boost::container::static_vector<Stamp, consoles_max> clocks;
    for (std::size_t lane = 0; lane < timeline.view().sources.size(); ++lane) {
        if (timeline.view().has_source(lane)) {
            clocks.push_back(clock_of(timeline, lane));
        }
    }
    std::ranges::sort(clocks);
    return clocks.empty() ? 0 : clocks[clocks.size() / 4];
}

}  // namespace

void RecentPeak::add(Instant now, Duration wait) {
    if (waits_ == 0) {
        window_end_ = now + window_time;
    }
    current_ = std::max(current_, wait);
    waits_ = std::min(waits_ + 1, window_waits);
    if (waits_ == window_waits && now >= window_end_) {
        previous_ = std::exchange(current_, Duration{});
        waits_ = 0;
    }
}

void LagWatch::forget_waits() {
    next_mark_.waits = clock_.waits = behind_pack_.waits = parcels_.waits = {};
}

void LagWatch::restart(Instant now) {
    forget_waits();
    laggards_ = suspects_ = 0;
    grace_end_ = std::max(grace_end_, now + (busy_ ? busy_view_grace : quiet_view_grace));
}

void LagWatch::allow_for_cold_radio(Instant now) {
    grace_end_ = now + cold_view_grace;
}

Duration LagWatch::crossing() const {
    return std::clamp(clock_.peak.get(), crossing_min, crossing_max);
}

LaneSet LagWatch::unusually_silent(Instant now) const {
    LaneSet silent = 0;
    for (std::size_t lane = 0; lane < consoles_max; ++lane) {
        const std::optional<Wait>& wait = next_mark_.waits[lane];
        silent |= wait && now > wait->since + next_mark_.peak.get() ? bit(lane) : 0;
    }
    return silent;
}

void LagWatch::track(Instant now, Gauge& gauge, std::size_t lane, Stamp reached, Stamp goal) const {
    std::optional<Wait>& wait = gauge.waits[lane];
    if (wait && reached >= wait->until) {
        const Duration waited = now - wait->since;
        const bool was_outage = !busy_ && delay_ == Duration{} && waited > outage_min &&
                                gauge.last_quick_start > wait->since + waited / 2;
        gauge.peak.add(now, was_outage ? Duration{} : waited);
        if (waited < crossing_min) {
            gauge.last_quick_start = std::max(gauge.last_quick_start, wait->since);
        }
        wait.reset();
    }
    if (!wait && reached < goal) {
        wait = Wait{goal, std::max(now, grace_end_)};
    }
}

LaneSet LagWatch::judge(Timers& timers, const Gauge& gauge, const Patience& patience) {
    const Duration least = std::max(patience.least, delay_ + patience.beyond_delay);
    const Duration limit = std::clamp(gauge.peak.get() * patience.peak_percent / 100 + patience_margin, least,
                                      std::max(least, patience.most));
    LaneSet overdue = 0;
    for (std::size_t lane = 0; lane < gauge.waits.size(); ++lane) {
        if (const std::optional<Wait>& wait = gauge.waits[lane]) {
            overdue |= timers.reached(wait->since + limit) ? bit(lane) : 0;
            laggards_ |= timers.now() >= wait->since + nearly(limit) ? bit(lane) : 0;
            suspects_ |= timers.now() >= wait->since + nearly(least) ? bit(lane) : 0;
        }
    }
    return overdue;
}

LaneSet LagWatch::update(Timers& timers, const Timeline& timeline) {
    static constexpr Patience busy_mark_patience{1200ms, 10s};
    static constexpr Patience quiet_mark_patience{3s, 10s};
    static constexpr Patience busy_clock_patience{2s, 20s};
    static constexpr Patience quiet_clock_patience{3s, 20s};
    // The others' marks have come already, so part of any delay is over when this wait starts. Nor does it
    // vary as much as the others, since what slows all marks alike is not in it.
    static constexpr Patience pack_patience{
        .least = 2400ms, .most = 20s, .peak_percent = 150, .beyond_delay = -600ms};
    // In overload, parcels trail the marks that count them by seconds.
    static constexpr Patience parcel_patience{4s, 20s};

    const Instant now = timers.now();
    const Stamp work = timeline.newest_work();
    const Stamp pack = pack_clock(timeline);
    // Parcels also pile up behind the first one of a burst, while the mesh is still waking.
    if (const std::uint64_t ordered = timeline.marks().frontier.parcels;
        std::exchange(ordered_, ordered) != ordered) {
        busy_ = timeline.backlog() >= busy_backlog;
    }
    for (std::size_t lane = 0; lane < timeline.view().sources.size(); ++lane) {
        if (timeline.view().has_source(lane)) {
            const Stamp proven = timeline.proven(lane);
            const Stamp clock = clock_of(timeline, lane);
            track(now, next_mark_, lane, clock, std::min(clock + 1, work));
            track(now, clock_, lane, clock, work);
            const std::optional<Wait>& awaited = clock_.waits[lane];
            track(now, behind_pack_, lane, clock, awaited && awaited->until <= pack ? awaited->until : 0);
            track(now, parcels_, lane, proven, std::min(proven + 1, clock));
        }
    }
    laggards_ = suspects_ = 0;
    if (timeline.backlog() == 0) {
        // Marks stop travelling, and nothing needs them.
        forget_waits();
        return 0;
    }

    LaneSet overdue = judge(timers, next_mark_, busy_ ? busy_mark_patience : quiet_mark_patience);
    overdue |= judge(timers, clock_, busy_ ? busy_clock_patience : quiet_clock_patience);
    overdue |= judge(timers, behind_pack_, pack_patience);
    overdue |= judge(timers, parcels_, parcel_patience);
    return overdue;
}

}  // namespace emberline::ordering
