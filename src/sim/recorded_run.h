#pragma once

#include "record/recorder.h"

namespace emberline {

struct RecordedRun {
    RunReport report;
    // The wrong answer or broken invariant that stopped the run early. The record then ends there.
    std::optional<std::string> failure;
};

// A field before its plot begins: its nodes boot, and nothing else happens.
class WarmField {
public:
    WarmField(Scenario field, const TransportFactory& transport);
    ~WarmField();
    WarmField(const WarmField&) = delete;
    WarmField& operator=(const WarmField&) = delete;

    // Runs until just before `plot_start`.
    void warm_until(TrueTime plot_start);
    // Plays the rest of a scenario on this field, once, with the same result as simulate().
    [[nodiscard]] RecordedRun finish(const Scenario& scenario, RecordOptions options,
                                     const std::function<void(TrueTime)>& progress = {});

private:
    struct State;
    std::unique_ptr<State> state_;
};

// Plays a whole scenario in virtual time and judges it. `progress` hears each simulated second.
[[nodiscard]] RecordedRun simulate(const Scenario& scenario, RecordOptions options,
                                   const TransportFactory& transport = make_transport,
                                   const std::function<void(TrueTime)>& progress = {});

}  // namespace emberline
