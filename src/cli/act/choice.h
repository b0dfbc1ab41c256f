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
    std::string running;                     // the cursor of the command whose program runs
    std::optional<double> safe_due_since_s;  // a safe move has been outstanding since then

    bool is_caught_up = false;  // false also if the node does not answer
    bool is_in_touch = false;
    bool is_refilling = false;
    bool is_retired = false;
    LogIndex delivered = 0;
    double delivered_since_s = 0;
    std::optional<double> complete_since_s;  // it has known of nothing that it lacks
    LogIndex live = 0;                       // the newest entry that shows the log to be recent
    LogIndex off_roster = 0;                 // the newest at which commands for the unit's place passed it by
};

// An event that has begun, and may be going on.
struct Sound {
    Directive command;
    double since_s = 0;
    bool has_program = false;  // which ends it. One that returns at once may have latched the horn
};

// What bears on later commands, of those that have been dealt with.
struct Traces {
    std::vector<Directive> call_offs;  // the latest, for a step that is logged after its call-off
    std::vector<Directive> moves;      // the latest, and what may have been such
    std::vector<Sound> sounds;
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
    bool may_have_moved = false;
    bool is_last = false;  // of those that are not called off

    [[nodiscard]] bool has_ended() const { return kind == Kind::over || kind == Kind::failed; }
};

// The fate of each command. They are in the log's order, and at most one is to move.
[[nodiscard]] std::vector<Fate> decide(std::span<const Pending> commands, const Traces& traces,
                                       const Situation& now);

[[nodiscard]] Directive directive_of(const Pending& command, Worth worth);
// Those that a call-off or the safe action leaves.
[[nodiscard]] std::vector<Sound> sounds_after(const Pending& command, std::span<const Sound> sounds);

}  // namespace emberline::act
