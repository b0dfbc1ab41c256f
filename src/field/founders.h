#pragma once

#include "core/port/config.h"
#include "scenario/roster.h"

namespace emberline {

// Whether most relays have places.
[[nodiscard]] bool can_spread_founders(std::span<const Unit> candidates);

// Founders with fresh boot ids, sorted by id. If most relays have places, each founder stands in the middle
// of an equal share of them, so that a fire or a cut takes founders only as fast as it takes nodes.
// Otherwise they are drawn by lot.
[[nodiscard]] std::vector<Founder> choose_founders(std::span<const Unit> candidates);

}  // namespace emberline
