#include "core/transport/mac/door.h"

namespace emberline {

namespace {

// A door hears this many, and this many times as many as an outsider does.
constexpr std::size_t door_links_min = 30;  // more than a post makes in an even field
constexpr float outsider_ratio = 2.5F;
constexpr std::size_t insider_links_min = 20;  // more than any outsider has

bool says_it_is_a_door(const Neighbour& neighbour) {
    return neighbour.hello && neighbour.hello->door;
}

}  // namespace

bool is_door(const Neighbours& neighbours) {
    const std::size_t count = neighbours.count();
    const auto is_outsider = [&](const Neighbour& one) {
        return one.lists(neighbours.self()) && !one.is_follower() && !one.hello->fresh &&
               !one.hello->is_partial() &&
               outsider_ratio * static_cast<float>(one.hello->links.size()) <= static_cast<float>(count);
    };
    return count >= door_links_min && !neighbours.is_follower() && !neighbours.is_mobile() &&
           !neighbours.has_weak_links() && std::ranges::any_of(neighbours.table(), is_outsider);
}

bool is_beside_a_door(const Neighbours& neighbours) {
    return neighbours.count() >= insider_links_min &&
           (std::ranges::any_of(neighbours.table(), says_it_is_a_door) || is_door(neighbours));
}

SlotSet slots_of_doors(const Neighbours& neighbours, const Hello& own) {
    const bool is_rival = own.door && own.schedule.forwarder;
    SlotSet slots = 0;
    for (const Neighbour& one : neighbours.table()) {
        if (says_it_is_a_door(one) && one.is_forwarder() && (!is_rival || one.id < neighbours.self())) {
            slots |= one.slots();
        }
    }
    return slots;
}

}  // namespace emberline
