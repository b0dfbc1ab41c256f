#pragma once

#include "core/base/random.h"
#include "core/transport/mac/neighbours.h"

namespace emberline {

// A pocket is a group of nodes that hear mostly each other. Each has clean slots in plenty, but few of them
// bring anything from outside. This finds the worst one that a node lies in, from its neighbours' lists, so
// that the slot game can count it as one more listener.
class Pocket {
public:
    // Fills in the pocket of `own`, and marks its suppliers. The last pocket stands until a worse is found,
    // for which it searches only with `search_chance`, since that is costly.
    void describe(const Neighbours& neighbours, Hello& own, double search_chance, Random& random);

private:
    std::vector<NodeId> members_;  // other than this node
};

}  // namespace emberline
