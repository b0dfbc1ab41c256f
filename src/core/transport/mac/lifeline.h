#pragma once

#include <functional>

#include "core/transport/mac/neighbours.h"

namespace emberline {

// On weak links a node may hang on a link that works in a quiet mesh only, since senders that it cannot hear
// drown it. Once it has fallen behind, it names a neighbour that is ahead as its lifeline, and asks for a
// hush: all within a few hops leave some slots to the two of them.
class Lifeline {
public:
    // `knows_links` once it has had time to hear all its neighbours. True if it has news for them.
    bool review(Instant now, const Neighbours& neighbours, bool knows_links);

    [[nodiscard]] NodeId supplier() const { return supplier_; }
    // In hops: its own, or the widest that it passes on.
    [[nodiscard]] int hush() const { return hush_; }
    // Its supplier is ahead, and seems not to know that it was named.
    [[nodiscard]] bool is_unanswered() const { return is_unanswered_; }

private:
    [[nodiscard]] const Neighbour* strongest(const Neighbours& neighbours,
                                             const std::function<bool(const Neighbour&)>& will_do) const;
    [[nodiscard]] const Neighbour* faint_leader(Instant now, const Neighbours& neighbours) const;
    [[nodiscard]] const Neighbour* choose_supplier(Instant now, const Neighbours& neighbours,
                                                   bool knows_links);

    NodeId supplier_ = no_node;
    std::optional<Instant> behind_;  // when it last was
    int relapses_ = 0;
    int hops_ = 0;
    int hush_ = 0;
    bool is_unanswered_ = false;
};

}  // namespace emberline
