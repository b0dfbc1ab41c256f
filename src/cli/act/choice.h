// The rules of `emberline act`: which of a topic's commands to obey, and when. They have no I/O and no clock.
// docs/operators/first-actuator.md states them.
#pragma once

#include <span>

#include "cli/act/pending.h"

namespace emberline::act {

// Both are multiplied by the radio's slow-down.
inline constexpr double settle_s =
    5;  // a node that hears the mesh learns within this that it has missed something
inline constexpr double patience_s = 20;  // a node that is paused or cut off may never learn more

struct Situation {
    bool once = false;
    double within_s = 0;    // the greatest age of an unsafe action
    double late_max_s = 0;  // and its greatest lateness. A siren out of its turn sends people the wrong way
    int slowdown = 1;

    double now_s = 0;
    std::string boot;
    std::optional<double> safe_due_since_s;  // a safe move has been outstanding since then

    bool is_caught_up = false;  // false also if the node does not answer
    bool is_in_touch = false;
    bool is_refilling = false;
    LogIndex delivered = 0;
    double delivered_since_s = 0;
    std::optional<double> complete_since_s;  // it has known of nothing that it lacks
    LogIndex live = 0;                       // the newest entry that shows the log to be recent
    LogIndex off_roster = 0;                 // the newest at which commands for the unit's place passed it by
};

struct Fate {
    enum class Kind : std::uint8_t {
        in_force,  // the unit has its position
        early,     // its start time is still to come
        doubted,   // the node may yet find out
        held,      // a later command may be on its way
        move,      // now
        over,      // it was carried out, and no longer counts
        failed,
    };
    Kind kind = Kind::held;
    std::string reason;         // if it has failed
    bool is_overtaken = false;  // by a later command, and nothing else is wrong with it

    [[nodiscard]] bool has_ended() const { return kind == Kind::over || kind == Kind::failed; }
};

// The fate of each command. They are in the log's order, and at most one is to move.
[[nodiscard]] std::vector<Fate> decide(std::span<const Pending> commands, const Situation& now);

}  // namespace emberline::act
