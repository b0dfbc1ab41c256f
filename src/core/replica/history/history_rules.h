// What a unit does when it meets another history. docs/maintainers/ordering.md gives the reasons.
#pragma once

#include "core/base/history.h"
#include "core/replica/order_host.h"

namespace emberline {

// The list for a record whose base is a log of `own` with so many entries.
[[nodiscard]] std::vector<HistoryEnd> ends_after(const History& own, LogIndex length);
// How many entries the logs of those two are known to have in common.
[[nodiscard]] LogIndex shared_length(const History& one, const History& other);
// Whether a log of `own` that ends at `kept` begins that of `other`, as far as their records tell.
[[nodiscard]] bool leads_to(const History& own, LogPosition kept, const History& other);

// While `rival` works, `own` must not. Of two histories, exactly one stops the other.
[[nodiscard]] bool stops(const History& rival, const History& own);

enum class Reaction : std::uint8_t { stay, follow, halt };
// To a `rival` that works. A unit can follow if it would lose nothing that it has told, and has no key that
// the rival lacks.
[[nodiscard]] Reaction reaction_to(const History& rival, const History& own, bool can_follow,
                                   bool has_own_order_stood);

}  // namespace emberline
