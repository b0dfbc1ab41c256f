#pragma once

#include "core/transport/mac/neighbours.h"

namespace emberline {

// Finds the group of neighbours, this node among them, that gets the fewest clean slots from outside, and
// watermarks its suppliers in `own`. `members` is the last such group, which stands until a worse is found.
void find_pocket(const Neighbours& neighbours, Hello& own, std::vector<NodeId>& members, bool searches);

}  // namespace emberline
