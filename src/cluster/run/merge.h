// Turns the traces of a run's processes into its one record.
#pragma once

#include "record/recorder.h"

namespace emberline::cluster {

struct MergedRun {
    RunReport report;
    std::vector<Fault> outages;  // those that the scenario had not planned; the record's scenario has them
};

// `traces` are the medium's and every runner's. Throws InputError if one is missing or from another run.
[[nodiscard]] MergedRun merge_traces(const Scenario& scenario, std::span<const std::filesystem::path> traces,
                                     const RecordOptions& options);

}  // namespace emberline::cluster
