#include "core/air/berths.h"

namespace emberline {

namespace {

constexpr int post_consoles_min = 3;
constexpr std::size_t berths_max = cycle_slots - 6;
constexpr std::size_t stride = 11;  // odd, so that no two coincide, and the free slots lie apart

}  // namespace

Berths berths_in(const Lineup& lineup, NodeId self, const std::function<bool(NodeId)>& is_here) {
    Berths berths;
    std::size_t count = 0;
    for (const auto* const nodes : {&lineup.seats, &lineup.lanes}) {
        for (const NodeId node : *nodes) {
            const SlotSet slot = SlotSet{1} << (count++ * stride % cycle_slots);
            berths.all |= node != no_node && is_here(node) ? slot : 0;
            berths.own |= node == self ? slot : 0;
        }
    }
    return count <= berths_max ? berths : Berths{};
}

Berths berths_around(const Lineup& lineup, const Neighbours& neighbours) {
    const bool is_post = neighbours.is_dense() && neighbours.mobile_count() >= post_consoles_min;
    if (!is_post && !neighbours.is_crowded()) {
        return {};
    }
    return berths_in(lineup, neighbours.self(), [&](NodeId node) {
        return node == neighbours.self() || neighbours.find(node) != nullptr;
    });
}

}  // namespace emberline
