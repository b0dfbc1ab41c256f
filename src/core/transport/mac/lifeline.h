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
    // The faintest links have a hush apart, in which no other lifeline may drown them.
    [[nodiscard]] std::size_t depth() const { return depth_; }
    [[nodiscard]] bool hangs_at(std::size_t depth) const { return supplier_ != no_node && depth_ == depth; }
    // Its own, and those that it passes on.
    [[nodiscard]] Hushes hushes() const { return hushes_; }
    // Its supplier is ahead, and seems not to know that it was named.
    [[nodiscard]] bool is_unanswered() const { return is_unanswered_; }

private:
    [[nodiscard]] const Neighbour* strongest(const Neighbours& neighbours,
                                             const std::function<bool(const Neighbour&)>& will_do) const;
    [[nodiscard]] const Neighbour* faint_leader(Instant now, const Neighbours& neighbours) const;
    [[nodiscard]] const Neighbour* choose_supplier(Instant now, const Neighbours& neighbours,
                                                   bool knows_links);
    void size_hush(Instant now, const Neighbour& supplier, bool is_new);

    NodeId supplier_ = no_node;
    std::optional<Instant> behind_;  // when it last was
    int relapses_ = 0;
    int hops_ = 0;
    int extra_hops_ = 0;
    Instant drowned_since_;
    std::size_t depth_ = 0;
    Hushes hushes_{};
    bool is_unanswered_ = false;
};

}  // namespace emberline
