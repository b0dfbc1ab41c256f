#pragma once

#include <deque>

#include "airlink/link/timing.h"
#include "core/console/command.h"

namespace emberline {

// A node's clock stands while its machine is suspended, its process is frozen or its radio is gone, and then
// jumps. A command submitted in between would count as old as the stop, and expire early. This dates it by
// the machine's own clock.
class SubmitTimes {
public:
    using WallTime = airlink::WallTime;
    struct Correction {
        Ticket ticket = 0;
        Instant submitted;
    };

    SubmitTimes(Instant now, WallTime wall);

    void note_submit(Ticket ticket, WallTime wall);
    // Takes each reading of the node's clock. Gives the commands that were submitted within its step.
    [[nodiscard]] std::vector<Correction> note_reading(Instant now, WallTime wall);

private:
    struct Submit {
        Ticket ticket = 0;
        WallTime wall;
        Instant latest;  // had the node's clock never stood
    };

    Instant reading_;
    // The most that the node's clock has been ahead of the machine's.
    Duration lead_max_;
    std::deque<Submit> submits_;  // oldest first
};

}  // namespace emberline
