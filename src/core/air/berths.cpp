#include "core/air/berths.h"

namespace emberline {

namespace {

constexpr std::size_t berths_max = cycle_slots - 6;
constexpr std::size_t stride = 11;  // odd, so that no two coincide, and the free slots lie apart

}  // namespace

Berths berths_in(const Lineup& lineup, NodeId self) {
    Berths berths;
    std::size_t count = 0;
    for (const auto* const nodes : {&lineup.seats, &lineup.lanes}) {
        for (const NodeId node : *nodes) {
            const SlotSet slot = SlotSet{1} << (count++ * stride % cycle_slots);
            berths.all |= node == no_node ? 0 : slot;
            berths.own |= node == self ? slot : 0;
        }
    }
    return count <= berths_max ? berths : Berths{};
}

}  // namespace emberline
