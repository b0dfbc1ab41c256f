#pragma once

#include <map>

#include "core/base/types.h"

namespace emberline {

enum class Staleness : std::uint8_t { wiped, rolled_back };

// Keeps a run's stale disks within the limits that docs/guarantees.md states for each view's voters.
class VoterBudget {
public:
    // False if it knew of that view already.
    bool add_view(ViewNumber number, const std::vector<NodeId>& voters);
    // Counts the fault, unless some known view could not bear it.
    [[nodiscard]] bool spend(NodeId node, Staleness staleness);
    [[nodiscard]] bool is_voter(NodeId node) const;  // in the newest known view

private:
    [[nodiscard]] bool bears(const std::vector<NodeId>& voters) const;

    std::map<ViewNumber, std::vector<NodeId>> views_;
    std::map<NodeId, Staleness> stale_;  // the worse of a node's faults
};

}  // namespace emberline
