// How figures are written for people, on a terminal and on a page alike.
#pragma once

#include <fmt/format.h>

#include "record/report.h"

namespace emberline {

inline std::string seconds_text(double seconds) {
    return seconds == never ? "never" : fmt::format("{:.2f} s", seconds);
}

inline std::string cost_text(std::optional<double> cost) {
    return cost ? fmt::format("{:.3f}", *cost) : "-";
}

using TextTable = std::vector<std::vector<std::string>>;  // the first row is its heading

[[nodiscard]] TextTable waiting_table(const RunReport& report);
[[nodiscard]] TextTable airtime_table(const RunReport& report);
// A name and its value in words, for each of the run's main figures.
[[nodiscard]] std::vector<std::pair<std::string, std::string>> figure_lines(const RunReport& report);

}  // namespace emberline
