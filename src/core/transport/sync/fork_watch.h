#pragma once

#include <map>
#include <utility>

#include "core/base/bits.h"
#include "core/replica/log/log_feed.h"
#include "core/replica/order/order_feed.h"
#include "core/wire/frame_cipher.h"

namespace emberline {

// Finds the neighbours that hold this mesh's key and another history, as a unit left from a drill does. They
// are shunned: nothing is taken from them but the time and their slots.
//
// Which side is the mesh shows in whose order works without the other. A node gives way only if its own order
// stands and the other's works. It then halts, or starts over if it has delivered nothing.
class ForkWatch {
public:
    // A shorter log cannot see that it differs from a longer one, so a node that shuns says why.
    struct Objection {
        LogPosition position;  // in its own log
        bool order_works = false;
    };
    // What a hello says of its sender's history.
    struct Claim {
        LogPosition tip;
        std::optional<Objection> objection;
    };

    ForkWatch(OrderFeed& order, LogFeed& log)
        : order_(order), log_(log), commit_point_(order.watermarks().commit_point.through) {}

    // Call it after every event.
    void follow_order(Instant now, Stamp mesh_time);
    void hear_label(Instant now, const Origin& origin);
    void hear_claim(Instant now, const Origin& origin, const Claim& claim);
    [[nodiscard]] Claim claim(Instant now);
    // The next claim should not wait for the usual hello.
    [[nodiscard]] bool take_news() { return std::exchange(has_news_, false); }

    [[nodiscard]] bool shuns(NodeId node) const { return strays_.contains(node); }
    [[nodiscard]] std::vector<NodeId> shunned() const;

private:
    struct Stray {
        Instant heard;
        bool has_other_lineage = false;
        std::optional<LogIndex> differs_at;
    };

    [[nodiscard]] bool order_works(Instant now) const;
    [[nodiscard]] bool has_lost_every_stray(Instant now) const;
    [[nodiscard]] Stray known(NodeId node) const;
    void update(Instant now, NodeId node, Stray stray);
    void compare_logs(Instant now, NodeId node, const Claim& claim, Stray& stray);
    void give_way(Instant now, const Origin& origin, const Stray& stray);

    OrderFeed& order_;
    LogFeed& log_;
    std::map<NodeId, Stray> strays_;
    NodeId objected_to_{};  // last; the strays take turns
    Stamp commit_point_;
    std::optional<Instant> started_;
    std::optional<Instant> first_moved_;
    std::optional<Instant> worked_;
    bool has_news_ = false;
};

void write_claim(BitWriter& out, const ForkWatch::Claim& claim);
[[nodiscard]] ForkWatch::Claim read_claim(BitReader& in);

}  // namespace emberline
