// The fault search: many trials, in parallel.
#pragma once

#include <map>

#include "sim/swarm/trial.h"

namespace emberline {

struct SwarmOptions {
    std::uint64_t first_seed = 1;
    std::uint64_t seeds = 1000;
    unsigned threads = 1;
    // Seeds that are a multiple of this run twice, and fail if any frame differs.
    std::uint64_t rerun_every = 20;
    TrialOptions trial;
};

// The same for any number of threads.
struct SwarmResult {
    std::uint64_t seeds = 0;
    std::uint64_t reruns = 0;
    std::map<std::uint64_t, std::string> failures;             // by seed
    std::array<std::uint64_t, branch_names.size()> reached{};  // how many seeds reached each branch
    std::uint64_t delivered = 0;
    Duration simulated{};
    std::pair<Duration, std::uint64_t> slowest_recovery;  // and its seed, among those that passed
};

// `on_seed` hears of each seed as it ends, one call at a time.
[[nodiscard]] SwarmResult run_swarm(
    const SwarmOptions& options,
    const std::function<void(std::uint64_t seed, const SwarmResult&)>& on_seed = {});

}  // namespace emberline
