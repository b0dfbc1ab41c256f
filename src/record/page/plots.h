// The plots of a report's page, each an HTML figure.
#pragma once

#include "record/report.h"

namespace emberline {

[[nodiscard]] std::string latency_plot(const Scenario& scenario, const RunReport& report);
[[nodiscard]] std::string waiting_plot(const RunReport& report);
[[nodiscard]] std::string cost_plot(const Scenario& scenario, const RunReport& report);
[[nodiscard]] std::string airtime_plot(const RunReport& report);

}  // namespace emberline
