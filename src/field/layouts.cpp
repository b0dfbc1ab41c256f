#include "field/layouts.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "core/base/random.h"
#include "core/base/require.h"
#include "scenario/geometry.h"

namespace emberline {
namespace {

constexpr double square_metres_per_km2 = 1e6;
// Passes are the dear part of a flight, so units fall twice as close along a line as the lines are apart.
constexpr double line_gap_in_steps = 2;

std::vector<Point> hex_aims(std::size_t count, double area_m2) {
    constexpr double row_height = std::numbers::sqrt3 / 2;
    const double step = std::sqrt(area_m2 / static_cast<double>(count) / row_height);
    const int reach = static_cast<int>(std::sqrt(count)) + 1;  // well past the zone's edge
    std::vector<Point> aims;
    for (int row = -reach; row <= reach; ++row) {
        for (int column = -reach; column <= reach; ++column) {
            aims.push_back({step * (column + (row % 2 == 0 ? 0 : 0.5)), step * row_height * row});
        }
    }
    std::ranges::stable_sort(aims, {}, [](Point aim) { return distance_m({}, aim); });
    aims.resize(count);
    return aims;
}

std::vector<Point> line_aims(std::size_t count, double area_m2) {
    const double side = std::sqrt(area_m2);
    const double lines = std::ceil(std::sqrt(static_cast<double>(count) / line_gap_in_steps));
    std::vector<Point> aims;
    for (std::size_t unit = 0; unit < count; ++unit) {
        const double flown = lines * (static_cast<double>(unit) + 0.5) / static_cast<double>(count);
        const double line = std::floor(flown);
        aims.push_back({side * (flown - line - 0.5), side * ((line + 0.5) / lines - 0.5)});
    }
    return aims;
}

std::vector<Point> scatter_aims(std::size_t count, double area_m2, Random& random) {
    const double side = std::sqrt(area_m2);
    std::vector<Point> aims(count);
    for (Point& aim : aims) {
        aim = {side * (random.fraction() - 0.5), side * (random.fraction() - 0.5)};
    }
    return aims;
}

std::vector<Point> aims_of(const FieldRecipe& recipe, Random& random) {
    const double area_m2 = recipe.area_km2 * square_metres_per_km2;
    if (recipe.layout == Layout::scatter) {
        return scatter_aims(recipe.nodes, area_m2, random);
    }
    return recipe.layout == Layout::hex ? hex_aims(recipe.nodes, area_m2) : line_aims(recipe.nodes, area_m2);
}

Point landing(Point aim, double drift_m, Random& random) {
    const double distance = drift_m * std::sqrt(random.fraction());  // even over the disc
    const double bearing = 2 * std::numbers::pi * random.fraction();
    return {aim.x_m + distance * std::cos(bearing), aim.y_m + distance * std::sin(bearing)};
}

}  // namespace

std::vector<Unit> generate_field(const FieldRecipe& recipe) {
    if (recipe.consoles > recipe.nodes) {
        throw InputError(fmt::format("{} nodes cannot include {} consoles", recipe.nodes, recipe.consoles));
    }
    Random random{Seed{recipe.seed}};
    std::vector<Point> aims = aims_of(recipe, random);
    std::vector<Unit> units;
    for (std::size_t unit = 0; unit < aims.size(); ++unit) {
        const bool is_console = unit < recipe.consoles;
        if (is_console) {
            std::swap(aims[unit], aims[unit + random.below(aims.size() - unit)]);
        }
        units.push_back({.id = NodeId{static_cast<std::uint16_t>(unit + 1)},
                         .role = is_console ? Role::console : Role::relay,
                         .place = landing(aims[unit], recipe.drift_m, random)});
    }
    return units;
}

}  // namespace emberline
