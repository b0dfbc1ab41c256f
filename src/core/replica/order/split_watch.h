#pragma once

#include <limits>

#include "core/replica/gossip_store.h"
#include "core/replica/order/timers.h"

namespace emberline::ordering {

// Tells a unit that an order to go on left behind from a mesh that it has split. Both refuse the checkpoints
// of the new history, but only in a split does their own order go on meanwhile. The other side cannot see
// that, so a notice says it to both.
class SplitWatch {
public:
    // Its detail is past every view's number, so it outlasts them all.
    static constexpr NoticeKey key{Topic::go_on, no_node,
                                   std::uint64_t{std::numeric_limits<ViewNumber>::max()} + 1};

    explicit SplitWatch(GossipStore& gossip_store) : gossip_store_(gossip_store) {}

    void on_refused(Stamp mesh_time);
    // A later history has called from under another key.
    void on_called(Stamp mesh_time, Stamp commit_point);
    void on_followed();
    // The mesh was split at that time. True if that is news.
    bool tell(Instant now, Stamp mesh_time, Stamp split_at);
    // True if it is news.
    bool hear(Instant now, Stamp mesh_time, const Notice& notice);
    // True if it has news.
    bool follow_order(Instant now, Stamp mesh_time, Stamp commit_point);
    void step(Timers& timers);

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

    GossipStore& gossip_store_;
    std::optional<Refusals> refusals_;
    std::optional<Stamp> commit_point_when_called_;
    std::optional<Split> split_;
    Stamp told_ = 0;  // the time in the last notice
};

}  // namespace emberline::ordering
