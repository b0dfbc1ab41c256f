#pragma once

#include <algorithm>

#include "core/base/types.h"

namespace emberline {

// Tells whether a node has so few neighbours that a flood cannot count on others to make up for a lost frame.
class Sparseness {
public:
    void hear(Instant now, NodeId neighbour) {
        first_heard_ = std::min(first_heard_, now);
        const auto known = std::ranges::find(latest_, neighbour, &Heard::node);
        *(known != latest_.end() ? known : std::ranges::min_element(latest_, {}, &Heard::at)) = {neighbour,
                                                                                                 now};
    }
    [[nodiscard]] bool is_sparse(Instant now) const {
        return std::ranges::min(latest_, {}, &Heard::at).at < now - memory;
    }
    // A node that has just started has met few.
    [[nodiscard]] bool is_surely_sparse(Instant now) const {
        return is_sparse(now) && first_heard_ < now - meeting_time;
    }

private:
    static constexpr Duration meeting_time = std::chrono::seconds{5};
    static constexpr std::size_t enough_neighbours = 5;
    static constexpr Duration memory = std::chrono::seconds{90};  // a few of an idle node's hellos

    struct Heard {
        NodeId node{};
        Instant at = Instant::min();
    };
    std::array<Heard, enough_neighbours> latest_;
    Instant first_heard_ = Instant::max();
};

}  // namespace emberline
