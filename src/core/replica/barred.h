#pragma once

#include <set>

#include "core/base/types.h"

namespace emberline {

// Revoked and retired nodes, which the next view leaves out. Nodes may differ on this for a while: it only
// steers what they propose.
struct Barred {
    std::set<NodeId> nodes;
    std::set<NodeId> added_consoles;  // the same orders name these, and no bundle lists them
    std::set<NodeId> relays;          // of `nodes`: a relay has that console's id now, and may vote
    bool is_replaced = false;         // this unit: it keeps a seat only until its replacement takes that
    bool is_replacement = false;      // this unit: the one before it may still run
    std::set<NodeId> doomed;          // revoked with no successor, and barred once the wraps are in

    [[nodiscard]] bool unseats(NodeId node) const { return nodes.contains(node) && !relays.contains(node); }
    bool operator==(const Barred&) const = default;
};

}  // namespace emberline
