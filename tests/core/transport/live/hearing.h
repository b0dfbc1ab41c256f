#pragma once

#include "core/transport/mac/neighbours.h"

namespace emberline {

inline Link strong_link(NodeId from, Schedule schedule) {
    return {
        .from = from, .schedule = schedule, .signal_db = 30, .quality = 0.7F, .mutual = true, .common = 6};
}

inline NeighbourIndex hear_hello_from(Neighbours& neighbours, NodeId sender, Hello hello) {
    const NeighbourIndex index = neighbours.hear(Instant{}, {sender, BootId{1}, 0, 1}, 0, 30).index;
    neighbours.hear_hello(index, std::move(hello));
    return index;
}

}  // namespace emberline
