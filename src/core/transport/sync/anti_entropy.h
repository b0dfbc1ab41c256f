#pragma once

#include "core/transport/sync/notice_gossip.h"

namespace emberline {

// Mends what a flood missed. When a neighbour's summary differs from ours, we list the notices that we
// know, and neighbours send the rest. The list's frame also shows our summary to a neighbour that does not
// know that it is behind.
class AntiEntropy {
public:
    AntiEntropy(NodeId self, NoticeGossip& gossip, Seed seed, const Caps& caps)
        : self_(self), gossip_(gossip), random_(seed), disputes_max_(caps.disputes) {}

    // Tells of our own summary, after every event.
    void follow(Instant now, const PeerSummary& ours);
    void hear_summary(Instant now, NodeId neighbour, const PeerSummary& theirs);
    // A long notice that stops arriving half way shows in nobody's digest yet, so we must ask for the rest.
    void note_symbol(Instant now, NodeId neighbour, bool incomplete);
    void hear_inventory(Instant now, NodeId neighbour, BitReader& in);

    [[nodiscard]] std::optional<Instant> due() const;
    void compose(Instant now, BitWriter& out);

private:
    // How two standings differ. It stays the same while both nodes learn the same notices, so a difference
    // that cannot be mended keeps its backoff.
    struct Difference {
        std::int64_t views = 0;
        std::uint8_t notices = 0;
        std::uint64_t messages_behind = 0;
        bool operator==(const Difference&) const = default;
    };

    struct Dispute {
        Difference difference;
        NodeId neighbour{};  // the last to show it
        Instant heard;
        bool they_lag = false;
        unsigned tries = 0;
        Instant quiet_until;
        std::optional<Instant> due;
    };

    Dispute& dispute_over(Instant now, const Difference& difference);
    void suspect_clash(Instant now, NodeId neighbour);
    void raise(Instant now, Dispute& dispute, NodeId neighbour, bool they_lag);
    [[nodiscard]] bool is_urgent(Instant now, const Dispute& dispute) const;
    void count_try(Instant now);

    NodeId self_;
    NoticeGossip& gossip_;
    Random random_;
    std::size_t disputes_max_;
    PeerSummary ours_;
    Instant view_entered_;
    Instant decisions_resent_;
    Instant notices_changed_;
    std::optional<Instant> votes_since_;  // in this view
    Instant commit_point_moved_;
    std::vector<Dispute> disputes_;
    std::size_t next_page_ = 0;  // nonzero while a long inventory is under way
};

}  // namespace emberline
