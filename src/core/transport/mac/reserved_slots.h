#pragma once

#include <functional>

#include "core/replica/watermarks.h"
#include "core/transport/mac/neighbours.h"

namespace emberline {

// A console that hears this many others stands at a post, and pools its reserved slot with theirs.
inline constexpr int post_neighbours_min = 8;

// In a crowd, or at a post where consoles stand together, nobody's lists are good enough to negotiate by, and
// one jammed console stops the order. But all know the membership, so there each console and voter has a slot
// by its place in it.
struct ReservedSlots {
    SlotSet all = 0;  // of those who are here
    SlotSet own = 0;
    // In a large membership up to four have one slot. These are another's, in each of twelve turns.
    static constexpr int turns = 12;
    std::array<SlotSet, turns> shared{};

    // A turn is two cycles long, since a post pools each slot in every other one.
    [[nodiscard]] bool is_lent(Slot slot) const {
        return has_slot(shared[slot / cycle_slots / 2 % turns], slot);
    }
    bool operator==(const ReservedSlots&) const = default;
};

[[nodiscard]] ReservedSlots reserved_slots_in(const Membership& membership, NodeId self,
                                              const std::function<bool(NodeId)>& is_here);
// Whether that console or voter stands with this node. A table cannot hold all of a very large post, and
// members that overlooked each other would take the same turns, so there all count.
[[nodiscard]] bool may_be_here(const Neighbours& neighbours, NodeId member);
// None, anywhere else.
[[nodiscard]] ReservedSlots reserved_slots_around(const Membership& membership, const Neighbours& neighbours);

}  // namespace emberline
