// Plays many cases on one field for the price of one warm-up.
#pragma once

#include "sim/recorded_run.h"

namespace emberline {

// Calls `finish` for each case in a process of its own, `jobs` at once, with a field that is warm for it.
// Cases that differ only after the warm-up share one. Gives the greatest exit code that `finish` returned.
// The caller must have only one thread.
[[nodiscard]] int play_cases(std::span<const Scenario> cases, const TransportFactory& transport,
                             std::size_t jobs, const std::function<int(WarmField&, const Scenario&)>& finish);

}  // namespace emberline
