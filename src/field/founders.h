#pragma once

#include "core/port/config.h"
#include "scenario/roster.h"

namespace emberline {

// Whether most relays have places.
[[nodiscard]] bool can_spread_founders(std::span<const Unit> candidates);

// Founders with fresh boot ids. View 1 seats the first nine that answer. If most relays have places, each of
// the first nine stands in the middle of an equal share of them, so that a fire or a cut takes voters only as
// fast as it takes nodes. All others are drawn by lot.
[[nodiscard]] std::vector<Founder> choose_founders(std::span<const Unit> candidates);

}  // namespace emberline
