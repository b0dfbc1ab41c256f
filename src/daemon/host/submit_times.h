#pragma once

#include <deque>
#include <map>

#include "core/service/console/command.h"
#include "modem/wall_clock.h"

namespace emberline {

// A broadcast that has waited for less than this is within the margin of every age.
inline constexpr std::chrono::milliseconds stall_min{250};

// On the simulated medium, a node's clock stands while its machine is suspended, its process is frozen or the
// medium is gone, and then jumps. A command submitted in between would count as old as the stop, and expire
// early. This dates it by the machine's own clock. A real radio needs none of it.
class SubmitTimes {
public:
    struct Correction {
        Ticket ticket = 0;
        Instant submitted;
    };

    SubmitTimes(Instant now, WallTime wall);

    void note_submit(Ticket ticket, WallTime wall);
    // Takes each reading of the node's clock. Gives the commands that were submitted within its step.
    // `speed` is the most that it counts in a second of the machine's, so no wait is taken for too short.
    // One that may have waited for this process to thaw is not fresh.
    [[nodiscard]] std::vector<Correction> note_reading(Instant now, WallTime wall, double speed = 1,
                                                       bool is_fresh = true);
    // How long before the last reading that was. A simulated medium's clock can fall behind, and make up for
    // it. So the readings on either side bound it too, if the last is fresh.
    [[nodiscard]] Duration least_since(WallTime wall) const;
    [[nodiscard]] std::optional<Duration> most_by_readings(WallTime wall) const;
    // By how much that clock may have outrun its speed since then.
    [[nodiscard]] Duration made_up_since(WallTime wall) const;

private:
    struct Submit {
        Ticket ticket = 0;
        WallTime wall;
        Instant latest;  // had the node's clock never stood
    };

    [[nodiscard]] Duration on_node_clock(WallDuration span) const;
    [[nodiscard]] Instant had_it_never_stood(WallTime wall) const;

    Instant reading_;
    WallTime reading_wall_;
    double speed_ = 1;
    // The reading at which the node's clock was furthest ahead of the machine's.
    Instant lead_reading_;
    WallTime lead_wall_;
    std::map<WallTime, Duration> lags_;  // behind had_it_never_stood(), from each time on
    std::map<WallTime, Instant> fresh_;  // some recent readings
    bool is_fresh_ = false;
    std::deque<Submit> submits_;  // oldest first
};

}  // namespace emberline
