#include "radio/link_loss.h"

#include <cmath>

#include "scenario/streams.h"

namespace emberline {

LinkLoss::LinkLoss(const Scenario& scenario) : scenario_(scenario) {
    if (scenario.radio.links) {
        for (const ListedLink& listed : *scenario.radio.links) {
            const auto from = static_cast<Station>(scenario.index_of(listed.from));
            link(from, static_cast<Station>(scenario.index_of(listed.to))).loss = listed.loss;
        }
    }
}

LinkLoss::LinkState& LinkLoss::link(Station from, Station to) {
    const std::uint64_t key = std::uint64_t{from} << 32U | to;
    if (const auto found = links_.find(key); found != links_.end()) {
        return found->second;
    }
    Random random = stream_of(scenario_.seed, Stream::link_loss, key);
    const RadioSpec& radio = scenario_.radio;
    const double loss = radio.loss_min + random.fraction() * (radio.loss_max - radio.loss_min);
    return links_.emplace(key, LinkState{random, loss}).first->second;
}

bool LinkLoss::drops(Station from, Station to, TrueTime time) {
    LinkState& state = link(from, to);
    double chance = state.loss;
    if (scenario_.radio.burst && state.last_used && state.loss < 1) {
        // A two-state chain whose bad spells last `burst` on average, and take the share `loss` of the time,
        // forgets its state at the sum of its two rates: 1 / (burst * (1 - loss)).
        const double forgetting_time = to_seconds(*scenario_.radio.burst) * (1 - state.loss);
        const double memory = std::exp(-to_seconds(time - *state.last_used) / forgetting_time);
        chance += memory * ((state.dropping ? 1 : 0) - state.loss);
    }
    state.last_used = time;
    state.dropping = state.random.chance(chance);
    return state.dropping;
}

}  // namespace emberline
