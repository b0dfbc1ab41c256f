#pragma once

#include "sim/swarm/plot.h"

namespace emberline {

// A connected field and its radio, with the consoles' journeys up to `duration`. An empty `layout` is drawn.
[[nodiscard]] Plot draw_field(Random& random, std::size_t nodes, std::string_view layout, Duration duration);
// Whether the other nodes are in one piece at the end, and have a console.
[[nodiscard]] bool holds_together_without(Scenario scenario, std::vector<NodeId> gone);

}  // namespace emberline
