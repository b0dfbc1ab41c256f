#pragma once

#include "core/health/pulse_request.h"
#include "core/health/vote_news.h"
#include "core/replica/order/order.h"

namespace emberline {

// Makes an idle order move when some node needs to see that it works.
class Pacemaker {
public:
    // The references outlive it.
    Pacemaker(NodeId self, Order& order, GossipStore& gossip, Seed seed)
        : self_(self), order_(order), requests_(gossip), vote_news_(seed) {}

    // `evidence` is when the order last worked. A console that is `in_doubt` waits for no other's turn.
    void look(Instant now, Stamp mesh_time, std::optional<Instant> evidence, bool in_doubt);

    [[nodiscard]] PulseRequest& requests() { return requests_; }
    [[nodiscard]] bool has_news() const { return vote_news_.is_news(votes()); }
    [[nodiscard]] std::optional<Instant> hello_due() const { return vote_news_.hello_due(); }
    void on_hello(Instant now) { vote_news_.on_hello(now); }

private:
    [[nodiscard]] VoteNews::Count votes() const;

    NodeId self_;
    Order& order_;
    PulseRequest requests_;
    VoteNews vote_news_;
    std::optional<Instant> wanted_since_;
    Instant pulsed_at_ = Instant::min();
};

}  // namespace emberline
