#pragma once

#include "scenario/scenario.h"

namespace emberline {

// Relays 1 to `count` in a line, each within range of the two nearest on either side.
inline Scenario line_of(std::uint16_t count, double loss = 0) {
    Scenario scenario{.warmup = Duration::zero(),
                      .radio = {.range_m = 250, .loss_min = loss, .loss_max = loss}};
    for (std::uint16_t id = 1; id <= count; ++id) {
        scenario.nodes.push_back({.id = NodeId{id}, .place = {100.0 * id, 0}});
    }
    return scenario;
}

}  // namespace emberline
