// The figures that follow from the commands' timings and the transmissions.
#pragma once

#include "record/report.h"

namespace emberline {

struct WaitingStep {
    std::string_view name;
    std::optional<double> CommandTiming::*wait;
    Spread RunReport::*spread;
};
inline constexpr std::array<WaitingStep, 4> waiting_steps{{
    {"stamped", &CommandTiming::stamped, &RunReport::stamped},
    {"accepted", &CommandTiming::accepted, &RunReport::accepted},
    {"first delivery", &CommandTiming::first_delivery, &RunReport::first_delivery},
    {"everywhere", &CommandTiming::everywhere, &RunReport::everywhere},
}};

inline constexpr std::array<WaitingStep, 5> narrower_waits{{
    {"  when calm", &CommandTiming::calm, &RunReport::calm},
    {"  if urgent", &CommandTiming::urgent, &RunReport::urgent},
    {"  but one node", &CommandTiming::others, &RunReport::others},
    {"  at bystanders", &CommandTiming::bystanders, &RunReport::bystanders},
    {"confirmed", &CommandTiming::confirmed, &RunReport::confirmed},
}};

// Of the commands for which this step is known, shortest first.
[[nodiscard]] std::vector<double> sorted_waits(std::span<const CommandTiming> timings,
                                               std::optional<double> CommandTiming::*step);

// From the first command that the scenario offers to its last, in seconds.
struct LoadSpan {
    double from = 0;
    double until = 0;
};
[[nodiscard]] LoadSpan load_span(const Scenario& scenario);

// Both need report.timings and report.counts.
void add_time_figures(const Scenario& scenario, RunReport& report);
void add_air_figures(const Record& record, TrueTime last_delivery, RunReport& report);

// The stretch of the run that `time` falls in, by which transmissions are summed for files and plots.
[[nodiscard]] Duration air_bin_width(const Scenario& scenario);
[[nodiscard]] TrueTime air_bin_start(TrueTime time, Duration width);

}  // namespace emberline
