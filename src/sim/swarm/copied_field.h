// A trial with two histories. Every card is copied, a drill runs on, and most units get their copies back.
// The rest then return in range, by radio and by link, among other faults. Each side's answers are checked
// against its own history.
#pragma once

#include "sim/swarm/trial.h"

namespace emberline {

// Throws at the first wrong answer.
void run_copied_field(std::uint64_t seed, const TrialOptions& options, TrialResult& result);

}  // namespace emberline
