// The plots of a report's page, each an HTML figure.
#pragma once

#include "record/report.h"

namespace emberline {

[[nodiscard]] std::string latency_plot(const Scenario& scenario, const Report& report);
[[nodiscard]] std::string waiting_plot(const Report& report);
[[nodiscard]] std::string cost_plot(const Scenario& scenario, const Report& report);
[[nodiscard]] std::string airtime_plot(const Report& report);

}  // namespace emberline
