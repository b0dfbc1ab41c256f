#pragma once

#include <deque>
#include <optional>

#include "core/clock/clock_name.h"

namespace emberline {

// When this boot saw the order come how far. What was in order here before a command was given is older than
// that command, whatever any clock has done since.
class CommitTrail {
public:
    // A start counts as later than a stamp only past the margin, and after it has been rounded down.
    static constexpr Stamp clearance = clock_margin + 4;

    // By then this node had every command up to that stamp. `reading` is a mesh time that had come, since
    // stamps may run ahead.
    void note(Instant at, Stamp commit_point, Stamp reading, Stamp last_break);
    // The order's clock has run unbroken from `last_break` to the commit point, and reads at least `reading`.
    // This machine has counted all the time since `steady_since`. A later break leaves that true.
    struct Stretch {
        Instant steady_since;
        Stamp last_break = 0;
        Stamp commit_point = 0;
        Instant at;
        Stamp reading = 0;
    };
    void note(const Stretch& stretch);
    // The order past that stamp has been given up.
    void lower_to(Stamp base);
    // For the span of a command that was given then or later.
    [[nodiscard]] std::optional<Stamp> start_at(Instant given) const;
    // What the clock of the boot's first reading read then. A machine whose clock has stood only falls
    // further behind, so the order's read no less, unless that has had a break since.
    [[nodiscard]] std::optional<Stamp> first_clock_at(Instant given, Stamp last_break) const;

private:
    struct Mark {
        Instant at;
        Stamp start = 0;
    };

    [[nodiscard]] std::optional<Stamp> start_by_marks(Instant given) const;

    std::deque<Mark> marks_;         // the boot's first, and the latest
    std::deque<Stretch> stretches_;  // the latest
    Stamp first_break_ = 0;          // the last one at the first mark
    Stamp first_reading_ = 0;
};

}  // namespace emberline
