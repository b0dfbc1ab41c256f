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

// What each node comes to have of a command.
inline constexpr std::array<std::string_view, 3> phase_names{"message", "stable", "delivered"};
inline constexpr std::array<std::size_t, 3> node_percents{50, 90, 100};

// What a node waits for, from a command's submission until it delivers it. The first that is missing counts.
enum class Wait : std::uint8_t {
    stamp,    // at the console
    message,  // to come here
    clocks,   // to reach a voter, with every earlier message
    votes,    // until some node knows of a majority
    outcome,  // to come here
    earlier,  // an earlier message, or the watermarks that show that none is missing
    disk,
};
inline constexpr std::array<std::string_view, 7> wait_names{"stamp",   "message", "clocks", "votes",
                                                            "outcome", "earlier", "disk"};

// One command at the nodes that stayed connected.
struct Passage {
    Duration least{};  // see LeastTime
    // By phase, from the submission until each of `node_percents` of the nodes had it.
    std::array<std::array<Duration, node_percents.size()>, phase_names.size()> reached{};
    std::array<Duration, wait_names.size()> waits{};  // the mean of the nine in ten that delivered first
    std::size_t last_node = 0;                        // its place in the scenario
    Wait last_wait{};                                 // what that one got last, before its disk

    [[nodiscard]] Duration everywhere() const { return reached.back().back(); }
};

// Shares of the time from the first submission to the last delivery.
struct RadioUse {
    double sending = 0;
    double sending_max = 0;  // at the busiest node
    double receiving = 0;    // frames that arrived whole
};

// Of the commands that some node delivered. A frame is shared evenly among those under way when it started.
struct Trace {
    std::array<LegAccount, leg_names.size()> legs;
    FramesByPurpose idle_frames{};  // with none under way, from the first submission to the last leg's end
    std::vector<std::size_t> commands;  // their places in the scenario, like each leg's times
    std::vector<Passage> passages;      // likewise
    RadioUse radio;
};

[[nodiscard]] Trace trace_legs(const Scenario& scenario);

}  // namespace emberline
