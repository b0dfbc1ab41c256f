#pragma once

#include "record/recorder.h"

namespace emberline {

struct RecordedRun {
    RunReport report;
    // The wrong answer or broken invariant that stopped the run early. The record then ends there.
    std::optional<std::string> failure;
};

// Plays a whole scenario in virtual time and judges it. `progress` hears each simulated second.
[[nodiscard]] RecordedRun simulate(const Scenario& scenario, RecordOptions options,
                                   const TransportFactory& transport = make_transport,
                                   const std::function<void(TrueTime)>& progress = {});

}  // namespace emberline
