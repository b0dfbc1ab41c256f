#pragma once

#include "core/base/types.h"

namespace emberline {

// Lets an observer tell since when this node has had all the commands that are in order here.
struct OrderArrivals {
    std::uint64_t count = 0;  // rises with each new command, and with each leap over some
    Stamp last_ordered = 0;   // of the commands that have come one by one
};

}  // namespace emberline
