// The two promises that bound a figure, and the conditions under which they are made.
#pragma once

#include "record/report.h"

namespace emberline {

inline constexpr double cost_promised = 0.6;

[[nodiscard]] PromiseVerdict catch_up_verdict(const Scenario& scenario, const RunReport& report);
[[nodiscard]] PromiseVerdict cost_verdict(const Scenario& scenario, const RunReport& report);

}  // namespace emberline
