#pragma once

#include "core/replica/timeline/timeline.h"
#include "core/replica/timeline/width.h"
#include "core/replica/view/ballot.h"
#include "core/replica/view/timers.h"

namespace emberline::ordering {

// The longest of the waits that ended lately.
class RecentPeak {
public:
    void add(Instant now, Duration wait);
    [[nodiscard]] Duration get() const { return std::max(current_, previous_); }

private:
    Instant window_end_ = Instant::min();
    int waits_ = 0;  // in the current window
    Duration current_{};
    Duration previous_{};
};

// Tells a source that holds the order back from a mesh that is merely slow, by comparing each wait with
// the like waits that ended well.
class LagWatch {
public:
    explicit LagWatch(const Width& width) : width_(width) {}

    // Forgets the waits under way, and allows for the new view's trip to the sources.
    void restart(Instant now);
    void set_delay(Duration delay) { delay_ = delay; }
    [[nodiscard]] Duration delay() const { return delay_; }
    // The source indexes that have been waited for too long.
    [[nodiscard]] SourceSet update(Timers& timers, const Timeline& timeline, Stamp pulse_asked);
    // Those, and the ones that nearly have: sources that fail together should be dropped together.
    [[nodiscard]] SourceSet laggards() const { return laggards_; }
    // The source indexes that the least patient voter could rightly call laggards.
    [[nodiscard]] SourceSet suspects() const { return suspects_; }
    // The source indexes that a voter accuses. None if the order has gone on without that voter.
    [[nodiscard]] SourceSet accused_by(const Promise& promise, const Timeline& timeline) const;
    // Allows for longer: the whole mesh has restarted, and its radio is still finding neighbours and slots.
    void allow_for_cold_radio(Instant now);
    // The time that news takes to cross the mesh, generously.
    [[nodiscard]] Duration crossing() const;
    // The source indexes whose next watermark has taken longer than any of late.
    [[nodiscard]] SourceSet unusually_silent(Instant now) const;

private:
    struct Wait {
        Stamp until = 0;  // it ends when the source index has reached this
        Instant since;
    };
    // One kind of wait, in every source index.
    struct Gauge {
        RecentPeak peak;
        std::array<std::optional<Wait>, consoles_max> waits;
        Instant last_quick_start = Instant::min();  // of the waits that ended within the shortest crossing
    };
    struct Patience;

    void forget_waits();
    [[nodiscard]] SourceSet await_pulse(Timers& timers, const Timeline& timeline, Stamp asked);
    // Ends the source index's wait if it has `reached` its goal, and starts one for `goal` if that lies
    // ahead.
    void track(Instant now, Gauge& gauge, std::size_t source_index, Stamp reached, Stamp goal) const;
    [[nodiscard]] SourceSet judge(Timers& timers, const Gauge& gauge, const Patience& patience);

    const Width& width_;
    // A live source's watermarks come in a stream, however long each one travels, so this finds a dead one
    // first.
    Gauge next_watermark_;
    // A deaf source's watermarks may keep coming, and yet never pass the others' messages.
    Gauge clock_;
    // The part of that wait in which most other clocks have come.
    Gauge behind_pack_;
    // And a source's watermarks may count messages that nobody gets.
    Gauge messages_;
    Instant idle_since_;
    std::optional<Instant> pulse_asked_since_;
    Duration delay_{};
    Instant grace_end_ = Instant::min();
    SourceSet laggards_ = 0;
    SourceSet suspects_ = 0;
    std::uint64_t ordered_ = 0;
    bool busy_ = false;  // when the commit point last moved
};

}  // namespace emberline::ordering
