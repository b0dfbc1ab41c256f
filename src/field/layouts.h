// Made-up fields, to start a site plan from or to try the mesh on.
#pragma once

#include "scenario/roster.h"

namespace emberline {

enum class Layout : std::uint8_t {
    hex,      // a round zone, aimed on a hexagonal grid
    lines,    // a square, dropped along parallel flight lines
    scatter,  // a square, dropped at random
};
inline constexpr std::array<std::string_view, 3> layout_names{"hex", "lines", "scatter"};

struct FieldRecipe {
    Layout layout = Layout::hex;
    std::size_t nodes = 600;  // consoles included
    std::size_t consoles = 12;
    double area_km2 = 40;
    double drift_m = 100;  // a unit lands up to this far from its aim
    std::uint64_t seed = 1;
};

// Ids count from 1, consoles first. Throws InputError.
[[nodiscard]] std::vector<Unit> generate_field(const FieldRecipe& recipe);

}  // namespace emberline
