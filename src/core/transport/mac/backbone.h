#pragma once

#include "core/transport/mac/neighbours.h"

namespace emberline {

// Whether this node should be a forwarder, judged from its neighbours' hellos. It should if, without it,
// the forwarders around it would fall apart, or its neighbours would miss too many frames. About a third
// of an even field are.
[[nodiscard]] bool should_forward(const Neighbours& neighbours, const Hello& own);

}  // namespace emberline
