#include "field/forecast.h"

#include <algorithm>
#include <cmath>

#include "core/port/config.h"
#include "core/replica/order/order_feed.h"

namespace emberline {

namespace {

constexpr double busy_wait_s = 1;
constexpr double busy_hop_s = 0.09;
constexpr double light_wait_s = 3;
constexpr double light_hop_s = 0.11;
constexpr double light_wait_min_s = 5;
constexpr int even_rate = 25;
constexpr int narrow_rate = 20;
// Across a few hops, few neighbours do no harm.
constexpr std::size_t thin_hops_min = 6;

}  // namespace

Forecast forecast_site(const Survey& survey) {
    const auto hops = static_cast<double>(survey.hops_wide);
    const double busy = busy_wait_s + busy_hop_s * hops;
    const bool is_thrifty = survey.units.size() >= thrifty_nodes_min;
    const double light = is_thrifty ? std::max(light_wait_min_s, light_wait_s + light_hop_s * hops) : busy;
    const bool is_narrow =
        hops > wide_hops || !survey.weak_points.empty() || (survey.necks && !survey.necks->empty());
    return {
        .light_wait_s = static_cast<int>(std::ceil(light)),
        .busy_wait_s = static_cast<int>(std::ceil(busy)),
        .commands_per_s = is_narrow ? narrow_rate : even_rate,
        .is_too_thin = survey.hops_wide >= thin_hops_min && survey.mean_neighbours() < mean_neighbours_min,
        .is_too_wide = survey.hops_wide > hops_wide_max};
}

}  // namespace emberline
