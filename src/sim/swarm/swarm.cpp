#include "sim/swarm/swarm.h"

#include <atomic>
#include <future>
#include <mutex>

namespace emberline {
namespace {

void add_trial(SwarmResult& total, std::uint64_t seed, const TrialResult& trial) {
    ++total.seeds;
    total.delivered += trial.delivered;
    total.simulated += trial.simulated;
    for (std::size_t branch = 0; branch < branch_names.size(); ++branch) {
        total.reached.at(branch) += trial.reached[branch] ? 1 : 0;
    }
    if (trial.failure) {
        total.failures[seed] = *trial.failure;
    } else {
        total.slowest_recovery = std::max(total.slowest_recovery, {trial.recovery, seed});
    }
}

}  // namespace

SwarmResult run_swarm(const SwarmOptions& options,
                      const std::function<void(std::uint64_t seed, const SwarmResult&)>& on_seed) {
    SwarmResult total;
    std::mutex total_mutex;
    std::atomic<std::uint64_t> started = 0;
    const TrialOptions untraced{options.trial.nodes, options.trial.traits, options.trial.transport};
    const auto work = [&] {
        for (std::uint64_t place = started++; place < options.seeds; place = started++) {
            const std::uint64_t seed = options.first_seed + place;
            TrialResult trial = run_trial(seed, options.trial);
            const bool rerun = seed % options.rerun_every == 0;
            if (rerun && run_trial(seed, untraced).fingerprint != trial.fingerprint) {
                trial.failure = "a second run of this seed put other frames on air";
            }
            const std::scoped_lock lock{total_mutex};
            total.reruns += rerun ? 1 : 0;
            add_trial(total, seed, trial);
            if (on_seed) {
                on_seed(seed, total);
            }
        }
    };
    std::vector<std::future<void>> workers(std::min<std::uint64_t>(options.threads, options.seeds));
    for (std::future<void>& worker : workers) {
        worker = std::async(std::launch::async, work);
    }
    for (std::future<void>& worker : workers) {
        worker.get();
    }
    return total;
}

}  // namespace emberline
