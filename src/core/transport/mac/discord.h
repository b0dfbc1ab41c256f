#pragma once

#include <cstdint>

namespace emberline {

// Signs that a node and a sender do not share what a brief label leaves out, from weakest to strongest.
// All but the last may come from a replay or from another mesh, so they never earn more than a hello.
enum class Discord : std::uint8_t {
    none,
    stranger,     // a sender whose boot this node has not learnt
    out_of_step,  // a sender that is behind in time, or a neighbour whose frame did not open
    leap,         // this node's time has jumped, so its neighbours can no longer open its frames
};

}  // namespace emberline
