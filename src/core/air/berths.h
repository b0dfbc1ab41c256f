#pragma once

#include <functional>

#include "core/air/neighbours.h"
#include "core/order/marks.h"

namespace emberline {

// In a crowd, or at a post where consoles stand together, nobody's lists are good enough to negotiate by, and
// one jammed console stops the order. But all know the lineup, so there each console and voter has a slot by
// its place in it.
struct Berths {
    SlotSet all = 0;  // of those who are here; none, if they would leave too little for the forwarders
    SlotSet own = 0;
    bool operator==(const Berths&) const = default;
};

[[nodiscard]] Berths berths_in(const Lineup& lineup, NodeId self, const std::function<bool(NodeId)>& is_here);
// None, anywhere else.
[[nodiscard]] Berths berths_around(const Lineup& lineup, const Neighbours& neighbours);

}  // namespace emberline
