// While floods come one at a time, only forwarders send and most slots are idle. So forwarders then share a
// cycle of six slots, and a forwarder's place in it is its lane. journal/lanes.md has the numbers.
#pragma once

#include "core/base/random.h"
#include "core/transport/mac/neighbours.h"

namespace emberline {

[[nodiscard]] constexpr bool is_lane_of(Schedule schedule, Slot slot) {
    return schedule.forwarder && slot % lane_count == schedule.lane;
}

// The first slot of a forwarder's lane from `first` on.
[[nodiscard]] constexpr Slot next_in_lane(Schedule schedule, Slot first) {
    return first + (schedule.lane + lane_count - first % lane_count) % lane_count;
}

// The lane in which this node would spoil the fewest receptions. Among equals it keeps `present`.
[[nodiscard]] int choose_lane(const Neighbours& neighbours, int present, Random& random);

}  // namespace emberline
