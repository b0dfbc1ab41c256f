#pragma once

#include "core/service/console/deduplicator.h"
#include "core/service/console/waiting_line.h"

namespace emberline {

// Between the dates that clients give two commands which have waited in one queue.
inline constexpr Duration dating_error_max = std::chrono::seconds{2};

// An urgent command, with what the log says of it.
struct Passer {
    const BookedCommand& urgent;
    std::optional<LogIndex> index;      // of whichever try the log has
    std::optional<Instant> tried_by;    // if that is another try: the latest time at which it was given
    std::optional<Stamp> tried_from;    // and the earliest, in mesh time
    std::optional<Instant> given_from;  // the earliest time at which this one was given
    std::optional<Instant> given_by;  // the latest, if it is of an earlier boot and that is all that is known
    bool is_try_dated = false;        // `tried_by` is more than a bound
};

// The one rule of which commands an urgent one overtakes, and at which units. It reads only the book and the
// log, so it makes no difference where a command waits.
class Precedence {
public:
    Precedence(const CommandBook& book, const WaitingLine& line, const OwnLog& log, const Deduplicator& tries)
        : book_(book), line_(line), log_(log), tries_(tries) {}

    [[nodiscard]] Passer passer(const BookedCommand& urgent) const;
    // Whether the command is older, and so must not follow it at any unit.
    [[nodiscard]] bool is_older(const BookedCommand& command, const Passer& passer) const;
    // All than which it is older, if their claims are not void. The newest is first.
    [[nodiscard]] std::vector<Passer> passers_of(const BookedCommand& command) const;

private:
    enum class Order : std::uint8_t { newer, in_doubt, older };

    [[nodiscard]] Order order_of(const BookedCommand& command, const Passer& passer) const;
    [[nodiscard]] Order against_logged_try(const BookedCommand& command, const Passer& passer) const;
    [[nodiscard]] Order against_own_try(const BookedCommand& command, const Passer& passer) const;

    const CommandBook& book_;
    const WaitingLine& line_;
    const OwnLog& log_;
    const Deduplicator& tries_;
};

// Whether the urgent command keeps the other from that unit. A zone's "sound" leaves its gates their "close".
[[nodiscard]] bool takes_unit(const Submission& urgent, const Submission& other, NodeId unit);
[[nodiscard]] bool leaves_an_addressee(const Submission& one, const Submission& other);
[[nodiscard]] bool takes_a_target(const Submission& urgent, const Submission& other);
// They meet only at units for which one of the two is not meant.
[[nodiscard]] bool are_for_other_kinds(const Submission& urgent, const Submission& other);

}  // namespace emberline
