// The wait and the rate that a site can expect. Its rules are fitted to simulations at 30% loss, on flat
// ground: docs/maintainers/performance.md has the figures.
#pragma once

#include "field/survey.h"

namespace emberline {

inline constexpr std::size_t hops_wide_max = 150;
inline constexpr double mean_neighbours_min = 8;

struct Forecast {
    // Until 99% of commands are everywhere. At light load they wait for each other, to save airtime.
    int light_wait_s = 0;
    int busy_wait_s = 0;  // at ten a second
    int commands_per_s = 0;
    // The figures do not hold for such a site.
    bool is_too_thin = false;
    bool is_too_wide = false;
};

[[nodiscard]] Forecast forecast_site(const Survey& survey);

}  // namespace emberline
