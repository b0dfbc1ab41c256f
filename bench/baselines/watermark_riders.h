#pragma once

#include "core/base/bits.h"
#include "core/replica/order_feed.h"

namespace emberline::baseline {

// Packs ordering's watermarks into the room that a frame has left, those that moved furthest since they last
// rode first.
class WatermarkRiders {
public:
    explicit WatermarkRiders(OrderFeed& order) : order_(order) {}

    void write(BitWriter& out, Stamp frame_time, std::size_t room_bits);
    // Merges the watermarks of a neighbour in our view. True if they differed from ours in a way that
    // matters: at or before `newest`, the last stamp that anyone waits for.
    bool hear(BitReader& in, Stamp frame_time, Stamp newest);

private:
    OrderFeed& order_;
    std::vector<Stamp> last_sent_;  // source indexes, then voter indexes
};

}  // namespace emberline::baseline
