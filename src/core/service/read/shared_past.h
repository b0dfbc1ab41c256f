#pragma once

#include <optional>

#include "core/disk/write_queue.h"

namespace emberline {

// How far an index names the same entry in every history of the mesh. Past the point of an order to go on,
// the side that was given up may have had others. What this node had delivered before it learnt of the order
// was stable, so both sides have it. The log's length where the order took effect would be too much: it
// includes commands that only the survivors put in order.
class SharedPast {
public:
    SharedPast(const Records& records, WriteQueue& writes);

    void on_go_on(LogIndex delivered);
    [[nodiscard]] bool includes(LogIndex index) const { return index <= end_.value_or(index); }

private:
    WriteQueue& writes_;
    std::optional<LogIndex> end_;
};

}  // namespace emberline
