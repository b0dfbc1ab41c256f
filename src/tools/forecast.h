// The wait and the rate that a site can expect, from simulating it at 30% loss, on flat ground.
#pragma once

#include <functional>

#include "field/survey.h"

namespace emberline {

// A simulation of this size takes about ten minutes.
inline constexpr std::size_t forecast_nodes_max = 3'000;
inline constexpr std::size_t forecast_links_max = 30'000;

struct Forecast {
    // Until 99% of commands are everywhere. Nothing if the site does not keep up with that load.
    std::optional<int> light_wait_s;  // at one a second
    std::optional<int> busy_wait_s;   // at ten
    int commands_per_s = 0;
};

// The site must be connected. `progress` gets fractions, on the caller's thread.
[[nodiscard]] Forecast forecast_site(const Survey& survey, const std::function<void(double)>& progress);

}  // namespace emberline
