#include "core/transport/mac/reserved_slots.h"

namespace emberline {

namespace {

constexpr int dense_post_neighbours_min = 3;  // consoles, among many relays
constexpr int reserved_slots_max = cycle_slots - 6;

}  // namespace

ReservedSlots reserved_slots_in(const Membership& membership, NodeId self,
                                const std::function<bool(NodeId)>& is_here) {
    ReservedSlots reserved_slots;
    int count = 0;
    for (const auto* const nodes : {&membership.source_indexes, &membership.voter_indexes}) {
        for (const NodeId node : *nodes) {
            const SlotSet slot = spread_slot(count++);
            reserved_slots.all |= node != no_node && is_here(node) ? slot : 0;
            reserved_slots.own |= node == self ? slot : 0;
        }
    }
    return count <= reserved_slots_max ? reserved_slots : ReservedSlots{};
}

ReservedSlots reserved_slots_around(const Membership& membership, const Neighbours& neighbours) {
    const bool is_post = neighbours.mobile_count() >=
                         (neighbours.is_dense() ? dense_post_neighbours_min : post_neighbours_min);
    if (!is_post && !neighbours.is_crowded()) {
        return {};
    }
    return reserved_slots_in(membership, neighbours.self(), [&](NodeId node) {
        return node == neighbours.self() || neighbours.find(node) != nullptr;
    });
}

}  // namespace emberline
