#include "core/transport/mac/reserved_slots.h"

#include <boost/container/small_vector.hpp>

namespace emberline {

namespace {

constexpr int dense_post_neighbours_min = 3;  // consoles, among many relays
constexpr int large_post_min = 16;            // consoles, in a table that overflows
// Twelve consoles and the voters. More would leave too little for the relays that carry commands away.
constexpr int places = 21;
static_assert(consoles_max + voters_max <= 4 * places);

}  // namespace

ReservedSlots reserved_slots_in(const Membership& membership, NodeId self,
                                const std::function<bool(NodeId)>& is_here) {
    ReservedSlots reserved;
    std::array<int, places> holders{};
    boost::container::small_vector<std::pair<int, int>, 2> own;  // a place, and how many have it first
    int place = 0;
    for (const auto* const nodes : {&membership.source_indexes, &membership.voter_indexes}) {
        for (const NodeId node : *nodes) {
            if (node != no_node && is_here(node)) {
                if (node == self) {
                    own.emplace_back(place, holders.at(place));
                }
                ++holders.at(place);
                reserved.all |= spread_slot(place);
            }
            place = (place + 1) % places;
        }
    }
    for (int turn = 0; turn < ReservedSlots::turns; ++turn) {
        SlotSet kept = 0;
        for (const auto& [own_place, earlier] : own) {
            reserved.own |= spread_slot(own_place);
            kept |= turn % holders.at(own_place) == earlier ? spread_slot(own_place) : 0;
        }
        reserved.shared.at(turn) = reserved.own & ~kept;
    }
    return reserved;
}

bool may_be_here(const Neighbours& neighbours, NodeId member) {
    return member == neighbours.self() || neighbours.find(member) != nullptr ||
           (member != no_node && neighbours.is_crowded() && neighbours.mobile_count() >= large_post_min);
}

ReservedSlots reserved_slots_around(const Membership& membership, const Neighbours& neighbours) {
    const bool is_post = neighbours.mobile_count() >=
                         (neighbours.is_dense() ? dense_post_neighbours_min : post_neighbours_min);
    if (!is_post && !neighbours.is_crowded()) {
        return {};
    }
    return reserved_slots_in(membership, neighbours.self(),
                             [&](NodeId node) { return may_be_here(neighbours, node); });
}

}  // namespace emberline
