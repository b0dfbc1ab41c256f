#pragma once

#include <functional>
#include <optional>

#include "core/base/types.h"

namespace emberline {

// The last resort of a view that has lost its quorum: all its voters but these now make one. It travels as a
// notice, since the log stands still.
struct GoOnRecord {
    ViewNumber view = 0;
    std::uint32_t view_name = 0;
    std::uint64_t serial = 0;  // of two for one view, the greater counts
    std::vector<NodeId> gone;
    bool operator==(const GoOnRecord&) const = default;
};

// Nothing unless the bytes are one, and the authority has signed it.
using GoOnReader = std::function<std::optional<GoOnRecord>(ByteView)>;

}  // namespace emberline
