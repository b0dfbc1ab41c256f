#include "core/transport/mac/reserved_slots.h"

namespace emberline {

namespace {

constexpr int dense_post_neighbours_min = 3;  // consoles, among many relays
// Twelve consoles and the voters. More would leave too little for the relays that carry commands away.
constexpr int places = 21;
static_assert(consoles_max + voters_max <= 2 * places);

}  // namespace

ReservedSlots reserved_slots_in(const Membership& membership, NodeId self,
                                const std::function<bool(NodeId)>& is_here) {
    std::array<SlotSet, 2> others{};  // of the first and the second to have a place
    std::array<SlotSet, 2> own{};
    int place = 0;
    for (const auto* const nodes : {&membership.source_indexes, &membership.voter_indexes}) {
        for (const NodeId node : *nodes) {
            if (node != no_node && is_here(node)) {
                (node == self ? own : others).at(place / places) |= spread_slot(place % places);
            }
            ++place;
        }
    }
    return {.all = own[0] | own[1] | others[0] | others[1],
            .own = own[0] | own[1],
            .shared = {own[1] & others[0], own[0] & others[1]}};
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
