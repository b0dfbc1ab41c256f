// Follows each command of a simulated run through the legs of its way.
#pragma once

#include "core/transport/transport.h"
#include "scenario/scenario.h"

namespace emberline {

// Each leg starts where the one before ends, and the first at the submission.
enum class Leg : std::uint8_t {
    queue,       // until its console stamps it
    clocks,      // until a voter holds through that stamp
    votes,       // until a node knows that it is stable
    spread,      // until 95% of the nodes that ever deliver it have
    stragglers,  // until the last of them has
    receipts,    // until its console has heard every target, if that is later
};
inline constexpr std::array<std::string_view, 6> leg_names{"queue",  "clocks",     "votes",
                                                           "spread", "stragglers", "receipts"};

using FramesByPurpose = std::array<double, purpose_names.size()>;

struct LegAccount {
    std::vector<Duration> times;  // one for each command
    FramesByPurpose frames{};
};

// Of the commands that some node delivered. A frame is shared evenly among those under way when it started.
struct Trace {
    std::array<LegAccount, leg_names.size()> legs;
    FramesByPurpose idle_frames{};  // with none under way, from the first submission to the last leg's end
    std::vector<std::size_t> commands;  // their places in the scenario, like each leg's times
};

[[nodiscard]] Trace trace_legs(const Scenario& scenario);

}  // namespace emberline
