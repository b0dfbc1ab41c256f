#pragma once

#include <set>

#include "core/replica/gossip_store.h"
#include "core/replica/order/timers.h"

namespace emberline::ordering {

// Tells a unit that an order to go on left behind from a mesh that it has split. Both refuse the checkpoints
// of the new history, but only in a split does their own order go on meanwhile. The other side cannot see
// that, so a notice says it to both.
class SplitWatch {
public:
    SplitWatch(NodeId self, GossipStore& gossip_store, std::vector<NodeId> rivals)
        : self_(self), gossip_store_(gossip_store), rivals_(std::move(rivals)) {}

    void on_refused(Stamp mesh_time);
    // A later history has called from under another key.
    void on_called(Stamp mesh_time, Stamp commit_point);
    void on_followed();
    // The mesh was split at that time. True if that is news.
    bool tell(Instant now, Stamp mesh_time, Stamp split_at, const std::vector<NodeId>& rivals);
    // True if it is news.
    bool hear(Instant now, Stamp mesh_time, const Notice& notice);
    // True if it has news.
    bool follow_order(Instant now, Stamp mesh_time, Stamp commit_point, const std::vector<NodeId>& voters);
    // True if it is news.
    bool hear_peer(NodeId peer, bool is_of_earlier_history);
    void step(Timers& timers);

    // The voters of the earlier side, when it last told of the split. None if they are unknown.
    [[nodiscard]] const std::vector<NodeId>& rivals() const { return rivals_; }
    // All have since been emptied, or have come over. Fewer may be a swap on a side that works on.
    [[nodiscard]] bool have_rivals_left() const;

    // It has refused another history, and has not seen its own go on without that one since.
    [[nodiscard]] bool is_in_conflict() const { return refusals_.has_value(); }
    [[nodiscard]] std::optional<Instant> split_since() const {
        return split_ ? std::optional{split_->since} : std::nullopt;
    }

private:
    struct Refusals {
        Stamp first = 0;
        Stamp last = 0;
    };
    struct Split {
        Instant since;
        Instant until;
    };

    NodeId self_;
    GossipStore& gossip_store_;
    std::vector<NodeId> rivals_;
    std::set<NodeId> left_;  // of them
    std::optional<Refusals> refusals_;
    std::optional<Stamp> commit_point_when_called_;
    std::optional<Split> split_;
    Stamp told_ = 0;  // the time in the last notice
};

}  // namespace emberline::ordering
