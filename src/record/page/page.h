#pragma once

#include "record/report.h"

namespace emberline {

// One HTML file that needs no other. It holds only numbers and our own words, so nothing needs escaping.
[[nodiscard]] std::string report_page(const Scenario& scenario, const RunReport& report);

}  // namespace emberline
