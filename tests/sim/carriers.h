// For a story that is played twice: with one edge of its field as radio, and then as an IP link.
#pragma once

#include "sim/stories.h"

namespace emberline {

enum class Carrier : std::uint8_t { radio, link };

inline std::ostream& operator<<(std::ostream& out, Carrier carrier) {
    return out << (carrier == Carrier::radio ? "radio" : "link");
}

// A yard, whose last node stands a hop outside it, and a valley that only that gateway reaches. The edge
// between them is cut from `cut` until `mended`.
inline Scenario base_and_valley(Carrier carrier, std::size_t base, std::size_t valley, TrueTime cut,
                                TrueTime mended) {
    constexpr double hop = 0.7;
    constexpr double far_away = 100;
    std::vector<Point> places = yard_of(base - 1);
    places.push_back({hop, 0});
    std::ranges::copy(yard_of(valley, {carrier == Carrier::radio ? 2 * hop : far_away, 0}),
                      std::back_inserter(places));
    Scenario scenario = field(places, 1);
    if (carrier == Carrier::radio) {
        add_fault(scenario, FaultKind::partition, nodes(base + 1, base + valley), cut, mended);
    } else {
        scenario.ip_links = {{node(base + 1), node(base), {40ms, 40ms}, 20ms, 2000}};
        scenario.ip_links[0].outages = {{cut, mended}};
    }
    return scenario;
}

}  // namespace emberline
