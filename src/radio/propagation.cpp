#include "radio/propagation.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "core/base/require.h"
#include "scenario/geometry.h"

namespace emberline {
namespace {

// 30 dB: such a link is never marginal, and should not look it.
constexpr float disc_power = 1000;

float sinr_power(const Scenario& scenario, NodeId from, NodeId to, double distance, TrueTime time) {
    const double decibels = mean_signal_db(scenario.radio, distance) + shadowing_db(scenario, from, to) +
                            fading_db(scenario, from, to, time);
    return static_cast<float>(std::pow(10.0, decibels / 10));
}

// Fading moves in steps, so that a sender's arrivals need not be worked out for each frame. This gives the
// start of the step around `time`.
TrueTime fading_step(const Scenario& scenario, TrueTime time) {
    constexpr int steps_between_draws = 8;
    const Terrain& terrain = scenario.radio.terrain;
    return terrain.fading_db == 0
               ? TrueTime{}
               : time - (time + scenario.warmup) % (terrain.fading_time / steps_between_draws);
}

}  // namespace

Propagation::Propagation(const Scenario& scenario) : scenario_(scenario), known_(scenario.nodes.size()) {
    if (scenario.radio.links) {
        std::ranges::fill(known_, Known{});
        for (const ListedLink& link : *scenario.radio.links) {
            const auto receiver = static_cast<Station>(scenario.index_of(link.to));
            known_[scenario.index_of(link.from)]->arrivals.push_back({receiver, disc_power});
        }
        return;
    }
    if (scenario.radio.model == RadioModel::sinr && scenario.nodes.size() > sinr_nodes_max) {
        throw InputError(fmt::format("the sinr model takes at most {} nodes, and this field has {}",
                                     sinr_nodes_max, scenario.nodes.size()));
    }
    for (Station station = 0; station < scenario.nodes.size(); ++station) {
        (scenario.nodes[station].moves.empty() ? fixed_ : moving_).push_back(station);
    }
}

void Propagation::spread(Station sender, TrueTime time, std::vector<Arrival>& arrivals) {
    auto& known = known_[sender];
    const TrueTime step = fading_step(scenario_, time);
    if (known && known->step == step) {
        arrivals = known->arrivals;
    } else {
        arrivals.clear();
        add_arrivals(sender, fixed_, time, arrivals);
        if (scenario_.nodes[sender].moves.empty()) {
            known = Known{step, arrivals};
        }
    }
    add_arrivals(sender, moving_, time, arrivals);
}

void Propagation::add_arrivals(Station sender, std::span<const Station> receivers, TrueTime time,
                               std::vector<Arrival>& arrivals) const {
    const ScenarioNode& from = scenario_.nodes[sender];
    const Point origin = position_at(from, time);
    const TrueTime faded = fading_step(scenario_, time);
    for (const Station receiver : receivers) {
        if (receiver == sender) {
            continue;
        }
        const ScenarioNode& to = scenario_.nodes[receiver];
        const double distance = distance_m(origin, position_at(to, time));
        if (scenario_.radio.model == RadioModel::sinr) {
            arrivals.push_back({receiver, sinr_power(scenario_, from.id, to.id, distance, faded)});
        } else if (distance <= scenario_.radio.range_m) {
            arrivals.push_back({receiver, disc_power});
        }
    }
}

}  // namespace emberline
