#pragma once

#include "sim/swarm/plot.h"

namespace emberline {

// A connected field and its radio, with the consoles' journeys up to `duration`.
[[nodiscard]] Plot draw_field(Random& random, std::size_t nodes, bool is_ribbon, Duration duration);

}  // namespace emberline
