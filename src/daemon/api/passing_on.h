// Which of a console's open commands another console may send for it, and how.
//
// The other console gets a try of the same command, with its giver, count and span. So the log counts the two
// once, and judges them alike.
#pragma once

#include "core/clock/pace.h"
#include "core/service/console/command.h"

namespace emberline {

struct Passage {
    Ticket ticket = 0;
    std::string stays_because;  // empty if it may go
    Duration waited{};          // in real time since it was given, at most
    Duration least_wait{};
};

// One for each open command, in the order of the console's queue.
[[nodiscard]] std::vector<Passage> plan_passing(const std::vector<CommandReport>& newest_first, Instant now,
                                                Pace pace, Instant booted = {});

// The query of another try, but for its span. `condition` names the entry of its condition, if it has one.
[[nodiscard]] std::string retry_query(const Submission& submission, const std::string& condition);

}  // namespace emberline
