#pragma once

#include <functional>
#include <map>

#include "core/base/types.h"

namespace emberline {

enum class Staleness : std::uint8_t { wiped, rolled_back };

// Keeps a run's stale disks within the limits that docs/operators/guarantees.md states for each view's
// voters.
class VoterBudget {
public:
    // False if it knew of that view already.
    bool add_view(ViewNumber number, const std::vector<NodeId>& voters);
    // Every founder knows a later view, so only a majority of stale ones could found the mesh again.
    void close_founding() { is_founding_closed_ = true; }
    // Counts the fault, unless some known view could not bear it.
    [[nodiscard]] bool spend(NodeId node, Staleness staleness);
    [[nodiscard]] bool is_voter(NodeId node) const;  // in the newest known view
    // A view may be decided after a fault, and yet name a boot from before it. Whether that has left the
    // newest view past the limits. A voter for which `is_seated` holds was named after its fault.
    [[nodiscard]] bool is_overdrawn(const std::function<bool(NodeId)>& is_seated) const;

private:
    using Views = std::map<ViewNumber, std::vector<NodeId>>;

    [[nodiscard]] bool bears(const Views::value_type& view) const;
    [[nodiscard]] std::size_t old_disks_max(const Views::value_type& view) const;

    Views views_;
    std::map<NodeId, Staleness> stale_;  // the worse of a node's faults
    bool is_founding_closed_ = false;
};

}  // namespace emberline
