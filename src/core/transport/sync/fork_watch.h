#pragma once

#include <map>
#include <unordered_map>
#include <utility>

#include "core/base/bits.h"
#include "core/transport/sync/hash_inquiry.h"
#include "core/wire/frame_cipher.h"

namespace emberline {

// A node's one table of its peers' histories, whether radio or link brings their words. It tells which are
// shown to share this node's, and finds those that hold this mesh's key and another, as a unit left from a
// drill does. These are shunned: nothing is taken from them but the time and their slots, until something
// shows that the difference is gone.
//
// Which side is the mesh shows in whose order works without the other. A node gives way only if its own order
// stands and the other's works. It then halts, or starts over if it has delivered nothing. If its view is the
// earlier, and its log is shown to lead into the other's, it yields: it follows as if it had merely lagged.
class ForkWatch {
public:
    // A shorter log cannot see that it differs from a longer one, so a node that shuns says why. One that is
    // shunned for nothing answers with the same position.
    struct Objection {
        LogPosition position;      // in its own log
        Duration works_for{};      // how much longer its order counts as working, if it moves no more
        ViewNumber view = 0;       // the stray's, or its own if that is earlier
        SittingName sitting{};     // of its own history, in that view
        std::uint16_t voters = 0;  // a hash of the ids of its present ones
    };
    // What a hello says of its sender's history.
    struct Claim {
        LogPosition tip;  // without the top three bytes of its hash, once read
        std::optional<Objection> objection;
        std::uint8_t founding = 0;  // as in a lineage
        SittingName sitting{};      // unknown while it yields
    };

    ForkWatch(OrderFeed& order, LogFeed& log, GossipStore& gossip)
        : order_(order),
          log_(log),
          inquiry_(order, log, gossip),
          commit_point_(order.watermarks().commit_point) {}

    // Call it after every event.
    void follow_order(Instant now, Stamp mesh_time);
    // Its badge must be one that the tag vouches for.
    void hear_label(Instant now, const Origin& origin);
    void hear_claim(Instant now, const Origin& origin, const Claim& claim);
    void hear_notice(const Notice& notice) { inquiry_.hear(notice); }
    // A stray that may yield waits to see this node's order move, which an idle one seldom does unasked.
    [[nodiscard]] bool wants_pulse(Instant now) const;
    // For all to hear, so the strays take turns.
    [[nodiscard]] Claim claim(Instant now);
    [[nodiscard]] Claim claim_to(Instant now, NodeId node);
    // The next claim should not wait for the usual hello.
    [[nodiscard]] bool take_news() { return std::exchange(has_news_, false); }

    // This node's own has moved lately.
    [[nodiscard]] bool order_works(Instant now) const { return works_for(now) > Duration{}; }
    [[nodiscard]] std::optional<Instant> worked() const { return worked_; }
    // Its order works, or it has just started and has yet to hear its neighbours and reach their view.
    [[nodiscard]] bool may_have_mesh_near(Instant now) const;
    // By the frame's own badge. With none, its sender's boot must have shown one of ours before.
    [[nodiscard]] bool shares_view(const Origin& origin) const;
    // Its sender is in the view that this node has just left by a decision, and has not got further in it.
    [[nodiscard]] bool leads_here(const Origin& origin, std::uint64_t committed_messages) const;
    // Whether its sender's notices may be taken. A decision may in any case, since it names the view it ends.
    [[nodiscard]] bool vouches_for(const Origin& origin) const;
    [[nodiscard]] bool shuns(NodeId node) const { return strays_.contains(node); }
    // Those that were heard lately.
    [[nodiscard]] std::vector<NodeId> shunned() const;

private:
    struct Peer {
        std::optional<BootId> of_view;     // the last boot that was seen in a view of this node's
        std::optional<BootId> of_sitting;  // likewise
        ViewNumber view = 0;               // of its last claim
    };

    struct Stray {
        BootId boot{};  // the last in which it was seen to differ
        Instant heard;
        std::optional<Instant> near_since;  // nothing once it has long been silent
        bool has_other_founding = false;
        bool has_other_sitting = false;
        bool has_other_view = false;
        std::optional<LogIndex> differs_at;
        LogIndex tip = 0;
        LogIndex agrees_through = 0;
        bool has_same_voters = false;
        std::optional<Instant> prevails_until;  // its order works, and would be reason to halt
    };

    // How far this node had got in a view.
    struct Passage {
        ViewNumber view = 0;
        Lineage lineage;
        std::uint64_t messages = 0;
        unsigned doubts = 0;  // of the log
    };

    [[nodiscard]] Duration works_for(Instant now) const;
    [[nodiscard]] bool has_stray_near() const;
    [[nodiscard]] bool has_lost_every_stray(Instant now) const;
    [[nodiscard]] Peer peer(NodeId node) const;
    [[nodiscard]] Stray known(NodeId node) const;
    void update(Instant now, NodeId node, Stray stray);
    [[nodiscard]] Match compare(NodeId node, LogPosition theirs) const;
    [[nodiscard]] Match compare_objection(NodeId node, const Claim& claim);
    [[nodiscard]] bool shares_sitting(const Origin& origin, const Claim& claim) const;
    void compare_sittings(const Origin& origin, const Claim& claim, Stray& stray);
    void set_yielding(bool yields);
    void compare_logs(Instant now, const Origin& origin, const Claim& claim, Stray& stray);
    [[nodiscard]] bool has_lost_voters_to(Instant now, const Stray& stray) const;
    void watch(Instant now, NodeId node, Stray& stray);
    [[nodiscard]] std::optional<LogPosition> objection_to(NodeId node);

    OrderFeed& order_;
    LogFeed& log_;
    HashInquiry inquiry_;
    // Each has one place at most for a node of the mesh.
    std::unordered_map<NodeId, Peer> peers_;
    std::map<NodeId, Stray> strays_;
    NodeId objected_to_{};  // last; the strays take turns
    std::map<NodeId, LogPosition> owed_answers_;
    Passage present_;
    Passage former_;
    Tally commit_point_;
    std::optional<ViewNumber> latest_heard_;
    std::optional<Instant> started_;
    std::optional<Instant> first_moved_;
    std::optional<Instant> worked_;
    std::optional<Instant> ordered_;  // a message, last
    bool yields_ = false;
    bool has_news_ = false;
};

void write_claim(BitWriter& out, const ForkWatch::Claim& claim);
[[nodiscard]] ForkWatch::Claim read_claim(BitReader& in);

}  // namespace emberline
