#pragma once

#include <algorithm>
#include <deque>

#include "core/base/types.h"

namespace emberline {

// Knows a node's own frames when a radio hands them back. The node would take them for a neighbour's.
class OwnFrames {
public:
    void note(ByteView frame) {
        if (!has(frame)) {
            newest_.emplace_front(frame.begin(), frame.end());
            newest_.resize(std::min(newest_.size(), kept));
        }
    }

    [[nodiscard]] bool has(ByteView frame) const {
        return std::ranges::any_of(newest_, [&](const Bytes& own) { return std::ranges::equal(own, frame); });
    }

private:
    // A node sends once a slot, and an echo that is older than this many is dropped for its age.
    static constexpr std::size_t kept = 16;

    std::deque<Bytes> newest_;
};

}  // namespace emberline
