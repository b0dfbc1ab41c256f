#include "core/replica/voting/lag_watch.h"

#include <boost/container/static_vector.hpp>

#include "core/replica/view/pulse.h"

namespace emberline::ordering {

using namespace std::chrono_literals;

struct LagWatch::Patience {
    Duration least;
    Duration most;
    Duration least_when_quiet{};
    int peak_percent = 200;                           // of the longest recent wait
    Duration beyond_delay = std::chrono::seconds{1};  // at least, while the transport holds watermarks back
};

namespace {

// Where waits are short, doubling the longest leaves too little room for a few lost frames.
constexpr Duration patience_margin = 400ms;
// With this many messages waiting, every clock is on its way already. A lone message must first wake the
// far side of the mesh.
constexpr std::uint64_t busy_backlog = 6;
// A quiet mesh is given time to wake anyway, and the view travels meanwhile.
constexpr Duration busy_view_grace = 1500ms;
constexpr Duration quiet_view_grace = 400ms;
constexpr Duration cold_view_grace = 10s;
// A window closes only once it has seen enough waits, so a quiet mesh remembers for longer.
constexpr Duration window_time = 8s;
constexpr int window_waits = 100;
// A wait this long, while a quiet mesh brought other watermarks quickly, was the source's own outage. To
// learn from it would let a flapping console teach the voters to wait for it every time.
constexpr Duration outage_min = 2s;
// Time for a pulse that was asked for to be stamped and to arrive.
constexpr Duration asked_pulse_time = 10s;
constexpr Duration crossing_min = 1s;
constexpr Duration crossing_max = 4s;
// A message goes out and a watermark comes back, and one to spare.
constexpr int patience_stretches = 3;
// A voter that trails what is stable by more would blame the sources for its own lack. One that has promised
// holds no more, so it trails further by the time that it is heard.
constexpr Duration own_trail_max = 1s;
constexpr Duration promise_trail_max = 2s;

constexpr Duration nearly(Duration patience) {
    return patience * 3 / 4;
}

Stamp clock_of(const Timeline& timeline, std::size_t source_index) {
    return std::max(timeline.watermarks().sources[source_index].clock, timeline.proven(source_index));
}

// In ticks, since the greatest stamps overflow a Duration.
bool trails(Tally held, const Timeline& timeline, Duration allowed) {
    return timeline.watermarks().stable - held.through > allowed / stamp_tick;
}

// The stamp that three quarters of the sources' clocks have reached.
Stamp pack_clock(const Timeline& timeline) {
    boost::container::static_vector<Stamp, consoles_max> clocks;
    for (std::size_t source_index = 0; source_index < timeline.view().sources.size(); ++source_index) {
        if (timeline.view().has_source(source_index)) {
            clocks.push_back(clock_of(timeline, source_index));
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
    next_watermark_.waits = clock_.waits = behind_pack_.waits = messages_.waits = {};
}

void LagWatch::restart(Instant now) {
    idle_since_ = now;
    pulse_asked_since_.reset();
    forget_waits();
    laggards_ = suspects_ = 0;
    grace_end_ = std::max(grace_end_, now + (busy_ ? busy_view_grace : quiet_view_grace) + width_.stretch());
}

void LagWatch::allow_for_cold_radio(Instant now) {
    grace_end_ = now + cold_view_grace + patience_stretches * width_.stretch();
}

Duration LagWatch::crossing() const {
    return std::clamp(clock_.peak.get(), crossing_min + width_.stretch(), crossing_max + width_.stretch());
}

SourceSet LagWatch::accused_by(const Promise& promise, const Timeline& timeline) const {
    return trails(promise.held, timeline, promise_trail_max + width_.stretch()) ? 0 : promise.laggards;
}

SourceSet LagWatch::unusually_silent(Instant now) const {
    SourceSet silent = 0;
    for (std::size_t source_index = 0; source_index < consoles_max; ++source_index) {
        const std::optional<Wait>& wait = next_watermark_.waits[source_index];
        silent |= wait && now > wait->since + next_watermark_.peak.get() ? bit(source_index) : 0;
    }
    return silent;
}

void LagWatch::track(Instant now, Gauge& gauge, std::size_t source_index, Stamp reached, Stamp goal) const {
    std::optional<Wait>& wait = gauge.waits[source_index];
    if (wait && reached >= wait->until) {
        const Duration waited = now - wait->since;
        const bool was_outage = !busy_ && delay_ == Duration{} &&
                                waited > outage_min + patience_stretches * width_.stretch() &&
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

SourceSet LagWatch::judge(Timers& timers, const Gauge& gauge, const Patience& patience) {
    const Duration trip = patience_stretches * width_.stretch();
    // Another voter may take the mesh for busy while this one does not.
    const Duration least_anywhere = std::max(patience.least + trip, delay_ + patience.beyond_delay);
    const Duration least = std::max(least_anywhere, busy_ ? Duration{} : patience.least_when_quiet + trip);
    const Duration limit = std::clamp(gauge.peak.get() * patience.peak_percent / 100 + patience_margin, least,
                                      std::max(least, patience.most + trip));
    SourceSet overdue = 0;
    for (std::size_t source_index = 0; source_index < gauge.waits.size(); ++source_index) {
        if (const std::optional<Wait>& wait = gauge.waits[source_index]) {
            overdue |= timers.reached(wait->since + limit) ? bit(source_index) : 0;
            laggards_ |= timers.now() >= wait->since + nearly(limit) ? bit(source_index) : 0;
            suspects_ |= timers.now() >= wait->since + nearly(least_anywhere) ? bit(source_index) : 0;
        }
    }
    return overdue;
}

// Any live source would stamp the pulse in its turn, so if none comes they are all gone.
SourceSet LagWatch::await_pulse(Timers& timers, const Timeline& timeline, Stamp asked) {
    const bool is_asked = asked > timeline.watermarks().commit_point.through;
    pulse_asked_since_ = is_asked ? std::optional{pulse_asked_since_.value_or(timers.now())} : std::nullopt;
    const Duration turns = turn_of_source(timeline.view(), consoles_max, width_.stretch()) +
                           patience_stretches * width_.stretch();
    Instant due = idle_since_ + pulse_gap + asked_pulse_time + turns;
    if (pulse_asked_since_) {
        due = std::min(due, *pulse_asked_since_ + asked_pulse_time + turns);
    }
    // The leader may have started to wait later than the voters that freeze first.
    laggards_ = suspects_ = timers.now() >= due ? timeline.view().source_indexes_in_use() : 0;
    return timers.reached(due + crossing_max + width_.stretch()) ? laggards_ : 0;
}

SourceSet LagWatch::update(Timers& timers, const Timeline& timeline, Stamp pulse_asked) {
    static constexpr Patience watermark_patience{1200ms, 10s, 3s};
    static constexpr Patience clock_patience{2s, 20s, 3s};
    // The others' watermarks have come already, so part of any delay is over when this wait starts. Nor does
    // it vary as much as the others, since what slows all watermarks alike is not in it.
    static constexpr Patience pack_patience{
        .least = 2400ms, .most = 20s, .peak_percent = 150, .beyond_delay = -600ms};
    // In overload, messages trail the watermarks that count them by seconds.
    static constexpr Patience message_patience{4s, 20s};

    const Instant now = timers.now();
    const Stamp work = timeline.newest_work();
    const Stamp pack = pack_clock(timeline);
    // Messages also pile up behind the first one of a burst, while the mesh is still waking.
    if (const std::uint64_t ordered = timeline.watermarks().commit_point.messages;
        std::exchange(ordered_, ordered) != ordered) {
        busy_ = timeline.backlog() >= busy_backlog;
        idle_since_ = now;
        pulse_asked_since_.reset();
    }
    for (std::size_t source_index = 0; source_index < timeline.view().sources.size(); ++source_index) {
        if (timeline.view().has_source(source_index)) {
            const Stamp proven = timeline.proven(source_index);
            const Stamp clock = clock_of(timeline, source_index);
            track(now, next_watermark_, source_index, clock, std::min(clock + 1, work));
            track(now, clock_, source_index, clock, work);
            const std::optional<Wait>& awaited = clock_.waits[source_index];
            track(now, behind_pack_, source_index, clock,
                  awaited && awaited->until <= pack ? awaited->until : 0);
            track(now, messages_, source_index, proven, std::min(proven + 1, clock));
        }
    }
    laggards_ = suspects_ = 0;
    if (timeline.backlog() == 0) {
        // Watermarks stop travelling, and nothing needs them.
        forget_waits();
        return await_pulse(timers, timeline, pulse_asked);
    }
    if (trails(timeline.watermarks().holding, timeline, own_trail_max + width_.stretch())) {
        return 0;
    }

    SourceSet overdue = judge(timers, next_watermark_, watermark_patience);
    overdue |= judge(timers, clock_, clock_patience);
    overdue |= judge(timers, behind_pack_, pack_patience);
    overdue |= judge(timers, messages_, message_patience);
    return overdue;
}

}  // namespace emberline::ordering
