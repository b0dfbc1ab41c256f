#include "scenario/geometry.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "scenario/streams.h"

namespace emberline {
namespace {

// The power law has no meaning at zero distance; two antennas are never closer than this.
constexpr double distance_min_m = 0.1;

}  // namespace

double distance_m(Point from, Point to) {
    const double east = to.x_m - from.x_m;
    const double north = to.y_m - from.y_m;
    return std::sqrt(east * east + north * north);
}

Point position_at(const ScenarioNode& node, TrueTime time) {
    if (node.moves.empty() || time < TrueTime::zero()) {
        return node.place;
    }
    const auto next = std::ranges::upper_bound(node.moves, time, {}, &Waypoint::at);
    const Waypoint last = next == node.moves.begin() ? Waypoint{TrueTime::zero(), node.place} : *(next - 1);
    if (next == node.moves.end()) {
        return last.place;
    }
    const double part = to_seconds(time - last.at) / to_seconds(next->at - last.at);
    return {last.place.x_m + part * (next->place.x_m - last.place.x_m),
            last.place.y_m + part * (next->place.y_m - last.place.y_m)};
}

double standard_normal(Random& random) {
    // Box and Muller's transform.
    const double radius = std::sqrt(-2 * std::log(1 - random.fraction()));
    return radius * std::cos(2 * std::numbers::pi * random.fraction());
}

double shadowing_db(std::uint64_t seed, NodeId one, NodeId other) {
    const auto low = static_cast<std::uint64_t>(std::min(one, other));
    const auto high = static_cast<std::uint64_t>(std::max(one, other));
    Random random = stream_of(seed, Stream::shadowing, low << 16U | high);
    return sinr_shadowing_sigma_db * standard_normal(random);
}

double mean_signal_db(double distance, double range_m) {
    return sinr_reception_db +
           10 * sinr_path_loss_exponent * std::log10(range_m / std::max(distance, distance_min_m));
}

double reach_m(const Scenario& scenario, NodeId one, NodeId other) {
    if (scenario.radio.model == RadioModel::disc) {
        return scenario.radio.range_m;
    }
    const double shadowing = shadowing_db(scenario.seed, one, other);
    return scenario.radio.range_m * std::pow(10.0, shadowing / (10 * sinr_path_loss_exponent));
}

}  // namespace emberline
