// Fields for stories and the fault search. Each is a scenario with no load, no faults and no warm-up.
#pragma once

#include "scenario/scenario.h"

namespace emberline {

inline constexpr double layout_range_m = 100;

// Node i + 1 stands at places[i], in units of the range. The first `consoles` are consoles. The disc
// radio loses 30%.
[[nodiscard]] Scenario field_of(const std::vector<Point>& places, std::size_t consoles);

// Each hears only the one before and the one after it.
[[nodiscard]] std::vector<Point> line_of(std::size_t count);
// All hear each other.
[[nodiscard]] std::vector<Point> yard_of(std::size_t count, Point centre = {});
// A square, row by row, in which an inner node has 12 neighbours.
[[nodiscard]] std::vector<Point> grid_of(std::size_t count);
// A few abreast, so that few nodes span many hops.
[[nodiscard]] std::vector<Point> ribbon_of(std::size_t count, std::size_t abreast = 3);
// Two yards of `side` nodes, which hear each other only through one more node: the last.
[[nodiscard]] std::vector<Point> bridge_between(std::size_t side);

// Replaces the field's geometry by the links that it gives, for the caller to edit.
void list_links(Scenario& field);

}  // namespace emberline
