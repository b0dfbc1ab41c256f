#include "field/founders.h"

#include <algorithm>
#include <cmath>

#include "bundle/secrets.h"
#include "scenario/geometry.h"
#include "scenario/provisioning.h"

namespace emberline {
namespace {

std::vector<Unit> placed_relays(std::span<const Unit> units) {
    std::vector<Unit> relays;
    std::ranges::copy_if(units, std::back_inserter(relays),
                         [](const Unit& unit) { return unit.role == Role::relay && unit.place; });
    return relays;
}

Point centre_of(std::span<const Unit> units) {
    Point centre;
    for (const Unit& unit : units) {
        centre.x_m += unit.place->x_m / static_cast<double>(units.size());
        centre.y_m += unit.place->y_m / static_cast<double>(units.size());
    }
    return centre;
}

void sort_along_longer_side(std::span<Unit> units) {
    const Point centre = centre_of(units);
    double wider_than_tall = 0;
    for (const Unit& unit : units) {
        wider_than_tall += std::abs(unit.place->x_m - centre.x_m) - std::abs(unit.place->y_m - centre.y_m);
    }
    const auto side = wider_than_tall > 0 ? &Point::x_m : &Point::y_m;
    std::ranges::stable_sort(units, {}, [side](const Unit& unit) { return *unit.place.*side; });
}

// Cuts the units into `count` compact groups of equal size, and takes the one nearest each group's centre.
void spread(std::span<Unit> units, std::size_t count, std::vector<Unit>& chosen) {
    if (count == 1) {
        const auto off_centre = [centre = centre_of(units)](const Unit& unit) {
            return distance_m(centre, *unit.place);
        };
        chosen.push_back(std::ranges::min(units, {}, off_centre));
        return;
    }
    sort_along_longer_side(units);
    const std::size_t first_count = count / 2;
    const std::size_t first_size = units.size() * first_count / count;
    spread(units.first(first_size), first_count, chosen);
    spread(units.subspan(first_size), count - first_count, chosen);
}

}  // namespace

bool can_spread_founders(std::span<const Unit> candidates) {
    const std::size_t placed = placed_relays(candidates).size();
    const auto relays = static_cast<std::size_t>(std::ranges::count(candidates, Role::relay, &Unit::role));
    return placed >= voters_max && 2 * placed > relays;
}

std::vector<Founder> choose_founders(std::span<const Unit> candidates) {
    Random random{Seed{fresh_number()}};
    std::vector<Unit> first_voters;
    if (can_spread_founders(candidates)) {
        std::vector<Unit> relays = placed_relays(candidates);
        spread(relays, voters_max, first_voters);
    }
    std::vector<Unit> others;
    std::ranges::copy_if(candidates, std::back_inserter(others), [&](const Unit& unit) {
        return std::ranges::count(first_voters, unit.id, &Unit::id) == 0;
    });
    const std::size_t count =
        founder_count(static_cast<std::size_t>(std::ranges::count(candidates, Role::relay, &Unit::role)));
    std::vector<Founder> founders = pick_founders(first_voters, voters_max, random);
    std::ranges::copy(pick_founders(others, count - founders.size(), random), std::back_inserter(founders));
    return founders;
}

}  // namespace emberline
