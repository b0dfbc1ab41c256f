#pragma once

#include "core/order/marks.h"
#include "core/wire/hello.h"

namespace emberline {

// In a crowd nobody's lists are good enough to negotiate by, and one jammed console stops the order. But all
// know the lineup, so there each console and voter has a slot by its place in it.
struct Berths {
    SlotSet all = 0;  // none, if they would leave too little for the forwarders
    SlotSet own = 0;
    bool operator==(const Berths&) const = default;
};

[[nodiscard]] Berths berths_in(const Lineup& lineup, NodeId self);

}  // namespace emberline
