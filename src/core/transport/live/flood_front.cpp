#include "core/transport/live/flood_front.h"

#include <algorithm>
#include <ranges>

#include "core/transport/mac/lane.h"

namespace emberline {

namespace {

// All in slots. A flood's frames around a node begin up to this long before the first one that it can read,
constexpr Slot lead_slots = 2 * Slot{lane_count};
// and go on for this long after it.
constexpr Slot passing_slots = 40;
constexpr Slot echo_slots = 4 * Slot{lane_count};

constexpr int repeats_max = 2;

auto indexes_of(const Neighbours& neighbours) {
    return std::views::iota(NeighbourIndex{0}, neighbours.table().size());
}

}  // namespace

void FloodFront::note_row(Slot slot) {
    row_ = slot;
    sends_ = 0;
}

void FloodFront::note_sent(Slot slot) {
    sent_ = slot;
    sends_ = std::min(sends_, repeats_max) + 1;
}

void FloodFront::note_carrier(Slot slot) {
    if (slot != carriers_.front()) {
        carriers_ = {slot, carriers_.front()};
    }
}

void FloodFront::note_heard(Slot slot, NeighbourIndex sender) {
    note_carrier(slot);
    forwarders_[sender] = {.spoke = slot};
}

void FloodFront::note_lost(Slot slot) {
    note_carrier(slot);
    const std::vector<Neighbour>& table = neighbours_.table();
    const auto has_lane = [&](const Neighbour& one) {
        return one.is_forwarder() && is_lane_of(one.hello->schedule, slot);
    };
    const bool is_sure = std::ranges::count_if(table, has_lane) == 1;
    for (NeighbourIndex index = 0; index < table.size(); ++index) {
        if (has_lane(table[index])) {
            forwarders_[index] = {.spoke = slot, .sensed = is_sure ? slot : never};
        }
    }
}

bool FloodFront::is_passing(Slot slot) const {
    return slot - row_ < passing_slots;
}

bool FloodFront::is_quiet(Slot slot) const {
    return slot - std::max(carriers_.front(), sent_) > lane_count + 1;
}

bool FloodFront::awaits_echo(Slot slot) const {
    return sends_ > 0 && sends_ <= repeats_max && slot - sent_ <= echo_slots && is_passing(slot);
}

bool FloodFront::has_spoken(NeighbourIndex neighbour) const {
    return forwarders_[neighbour].spoke >= row_ - lead_slots;
}

// It leads on to forwarders that this node cannot hear, and none of those who have spoken can reach it.
bool FloodFront::lies_ahead(NeighbourIndex neighbour) const {
    const Reach& reach = neighbours_.reach();
    return reach.missed_elsewhere[neighbour] < 1 &&
           std::ranges::none_of(indexes_of(neighbours_), [&](NeighbourIndex other) {
               return has_spoken(other) && reach.from[other][neighbour] > 0;
           });
}

bool FloodFront::is_dying(Slot slot) const {
    if (!awaits_echo(slot) || slot - sent_ < lane_count) {
        return false;
    }
    // Most silent forwarders have the row, and only find that nobody needs it. So silence counts where one
    // frame at most of the flood has been sensed, or where it lies ahead.
    const bool is_thin = carriers_.back() < row_ - lane_count;
    const bool has_echo = carriers_.front() > sent_;
    return std::ranges::any_of(indexes_of(neighbours_), [&](NeighbourIndex index) {
        if (!neighbours_.table()[index].is_forwarder() || neighbours_.reach().from_me[index] == 0 ||
            has_spoken(index)) {
            return false;
        }
        return has_echo ? is_thin && neighbours_.is_behind_neck(index)
                        : is_thin || (sends_ == 1 && lies_ahead(index));
    });
}

std::bitset<neighbours_max> FloodFront::take_sensed() {
    std::bitset<neighbours_max> sensed;
    for (NeighbourIndex index = 0; index < neighbours_.table().size(); ++index) {
        const Slot slot = std::exchange(forwarders_[index].sensed, never);
        sensed[index] = slot > row_ - lead_slots && is_passing(slot);
    }
    return sensed;
}

}  // namespace emberline
