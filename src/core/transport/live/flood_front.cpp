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

}  // namespace

void FloodFront::note_row(Slot slot) {
    owed_ = std::min(3, (is_passing(slot) ? owed_ : 0) + 1);
    row_ = slot;
    sends_ = 0;
}

void FloodFront::note_sent(Slot slot) {
    sent_ = slot; owed_ = std::max(0, owed_ - 1);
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

bool FloodFront::is_dying(Slot slot) const {
    if (K(EXC, 0) > 0 && awaits_echo(slot) && slot - sent_ >= lane_count && (K(EXC, 0) > 1 || carriers_.front() <= sent_)) {
        const Reach& r = neighbours_.reach(); float sum = 0;
        for (NeighbourIndex f = 0; f < neighbours_.table().size(); ++f) {
            if (!neighbours_.table()[f].is_forwarder() || r.from_me[f] == 0 || forwarders_[f].spoke >= row_ - lead_slots || r.missed_elsewhere[f] == 1) continue;
            bool mine = true;
            for (NeighbourIndex s = 0; s < neighbours_.table().size(); ++s) mine = mine && !(forwarders_[s].spoke >= row_ - lead_slots && r.from[s][f] > 0);
            sum += mine;
        }
        if (sum >= K(EXN, 1) && sends_ == 1) return true;
    }
    // A flood of which two frames have been sensed has other ways to go on.
    if (!awaits_echo(slot) || slot - sent_ < lane_count || carriers_.back() >= row_ - lane_count) {
        return false;
    }
    const bool has_echo = carriers_.front() > sent_;
    const Reach& reach = neighbours_.reach();
    return std::ranges::any_of(
        std::views::iota(NeighbourIndex{0}, neighbours_.table().size()), [&](NeighbourIndex index) {
            return neighbours_.table()[index].is_forwarder() && reach.from_me[index] > 0 &&
                   forwarders_[index].spoke < row_ - lead_slots &&
                   (!has_echo || neighbours_.is_behind_neck(index));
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
