// Scenarios on real node processes: what the `cluster` subcommands do. Each may throw Interrupted.
#pragma once

#include "airlink/medium_port.h"
#include "cluster/run/merge.h"
#include "cluster/run/observer.h"

namespace emberline::cluster {

struct LocalOptions {
    std::filesystem::path folder;
    double speed = 1;
    bool keep = false;  // leave the nodes' folders and logs behind
};

// Plays the whole scenario on this machine, and writes its record.
[[nodiscard]] MergedRun run_here(const Scenario& scenario, const LocalOptions& options, bool frames,
                                 const Observer& observer);

struct ShareOptions {
    std::size_t number = 1;  // from 1 to `shares`
    std::size_t shares = 1;
    MediumAddress medium;
    std::filesystem::path data_folder;
    std::filesystem::path trace_folder;
};

// Plays one machine's share. Started again on the same folders, it carries on.
void run_share(const Scenario& scenario, const ShareOptions& options, const Observer& observer);

}  // namespace emberline::cluster
