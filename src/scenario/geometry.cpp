#include "scenario/geometry.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "scenario/streams.h"

namespace emberline {
namespace {

// The power law has no meaning at zero distance; two antennas are never closer than this.
constexpr double distance_min_m = 0.1;

std::uint64_t pair_number(NodeId one, NodeId other) {
    return static_cast<std::uint64_t>(std::min(one, other)) << 16U |
           static_cast<std::uint64_t>(std::max(one, other));
}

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

double shadowing_db(const Scenario& scenario, NodeId one, NodeId other) {
    Random random = stream_of(scenario.seed, Stream::shadowing, pair_number(one, other));
    return scenario.radio.terrain.shadowing_db * standard_normal(random);
}

// A blend of two draws whose weights' squares add up to one, so the spread is the same at all times.
double fading_db(const Scenario& scenario, NodeId one, NodeId other, TrueTime time) {
    const Terrain& terrain = scenario.radio.terrain;
    if (terrain.fading_db == 0) {
        return 0;
    }
    const auto draw = [&](std::uint64_t number) {
        Random random = stream_of(scenario.seed, Stream::fading, number << 32U | pair_number(one, other));
        return standard_normal(random);
    };
    const Duration since_start = time + scenario.warmup;
    const auto last = static_cast<std::uint64_t>(since_start / terrain.fading_time);
    const double angle = std::numbers::pi / 2 * to_seconds(since_start % terrain.fading_time) /
                         to_seconds(terrain.fading_time);
    return terrain.fading_db * (std::cos(angle) * draw(last) + std::sin(angle) * draw(last + 1));
}

double mean_signal_db(const RadioSpec& radio, double distance) {
    return sinr_reception_db + 10 * radio.terrain.path_loss_exponent *
                                   std::log10(radio.range_m / std::max(distance, distance_min_m));
}

double reach_m(const Scenario& scenario, NodeId one, NodeId other) {
    if (scenario.radio.model == RadioModel::disc) {
        return scenario.radio.range_m;
    }
    const double shadowing = shadowing_db(scenario, one, other);
    return scenario.radio.range_m *
           std::pow(10.0, shadowing / (10 * scenario.radio.terrain.path_loss_exponent));
}

}  // namespace emberline
