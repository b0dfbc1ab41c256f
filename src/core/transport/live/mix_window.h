// Which generations a symbol mixes on weak links. Many are open at once there, and a coding vector that named
// them all would leave its frame no room for the report and the watermarks.
#pragma once

#include <span>

#include "core/transport/live/coding_buffer.h"
#include "core/transport/mac/neighbours.h"

namespace emberline {

struct GenerationNeed {
    Generation generation = 0;
    PerNeighbour<float> chances{};  // that a row of it is news
};

// The run of generations that helps most for the bits that it takes. `needs` are of kept generations, oldest
// first, and `weights` say how much each neighbour counts. Nothing, if no run would help anyone.
[[nodiscard]] std::optional<GenerationRange> best_window(std::span<const GenerationNeed> needs,
                                                         std::span<const float> weights,
                                                         const CodingBuffer& buffer);

}  // namespace emberline
