#include "core/transport/mac/reserved_slots.h"

#include "core/base/trial.h"

namespace emberline {

namespace {

constexpr int post_consoles_min = 3;
constexpr std::size_t reserved_slots_max = cycle_slots - 6;
constexpr std::size_t stride = 11;  // odd, so that no two coincide, and the free slots lie apart

}  // namespace

ReservedSlots reserved_slots_in(const Membership& membership, NodeId self,
                                const std::function<bool(NodeId)>& is_here) {
    ReservedSlots reserved_slots;
    std::size_t count = 0;
    for (const auto* const nodes : {&membership.source_indexes, &membership.voter_indexes}) {
        for (const NodeId node : *nodes) {
            const SlotSet slot = SlotSet{1} << (count++ * stride % cycle_slots);
            reserved_slots.all |= node != no_node && is_here(node) ? slot : 0;
            reserved_slots.own |= node == self ? slot : 0;
        }
    }
    return count <= reserved_slots_max ? reserved_slots : ReservedSlots{};
}

ReservedSlots reserved_slots_around(const Membership& membership, const Neighbours& neighbours) {
    // From this many on, consoles count on their pool, so density must not decide.
    const bool is_post = neighbours.mobile_count() >= 8 ||
                         ((KNOB(DENSE, 1) > 0 ? neighbours.is_dense() : neighbours.count() >= 16) &&
                          neighbours.mobile_count() >= post_consoles_min);
    if ((!is_post || KNOB(BERTHS, 1) == 0) && !neighbours.is_crowded()) {
        return {};
    }
    return reserved_slots_in(membership, neighbours.self(), [&](NodeId node) {
        return node == neighbours.self() || neighbours.find(node) != nullptr;
    });
}

}  // namespace emberline
