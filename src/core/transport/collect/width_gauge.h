#pragma once

#include <boost/container/flat_map.hpp>
#include <span>

#include "core/base/types.h"

namespace emberline {

// Finds this node's hops to the farthest voter or console. The distance to a dead one counts up without end,
// so only the least distance of a spell counts, and a spell ends only once its target has shown that it
// lives.
class WidthGauge {
public:
    struct Sample {
        NodeId target{};
        std::size_t hops = 0;
        Stamp lived_at = 0;
    };

    // It takes every target that a way is known to.
    [[nodiscard]] std::size_t measure(Stamp now, std::span<const Sample> samples);

private:
    struct Spell {
        Stamp since = 0;
        std::size_t least = 0;
        std::size_t least_before = 0;
    };

    boost::container::flat_map<NodeId, Spell> spells_;
};

}  // namespace emberline
