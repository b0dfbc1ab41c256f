#pragma once

#include <deque>

#include "core/service/console/command.h"
#include "modem/wall_clock.h"

namespace emberline {

// A request that has waited for less than this is within the margin of every age.
inline constexpr std::chrono::milliseconds stall_min{250};

// A node's clock stands while its machine is suspended, its process is frozen or its radio is gone, and then
// jumps. A command submitted in between would count as old as the stop, and expire early. This dates it by
// the machine's own clock.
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
    [[nodiscard]] std::vector<Correction> note_reading(Instant now, WallTime wall, double speed = 1);

private:
    struct Submit {
        Ticket ticket = 0;
        WallTime wall;
        Instant latest;  // had the node's clock never stood
    };

    [[nodiscard]] Duration on_node_clock(WallDuration span) const;
    [[nodiscard]] Instant had_it_never_stood(WallTime wall) const;

    Instant reading_;
    double speed_ = 1;
    // The reading at which the node's clock was furthest ahead of the machine's.
    Instant lead_reading_;
    WallTime lead_wall_;
    std::deque<Submit> submits_;  // oldest first
};

}  // namespace emberline
