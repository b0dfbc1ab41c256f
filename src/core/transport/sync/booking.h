#pragma once

#include "core/transport/sync/peer_summary.h"

namespace emberline {

// A node that refills alone books most of the slots around it. One neighbour, its host, sends in all of them
// and the others keep quiet, so nothing collides at the node. This class plays all three parts.
class Booking {
public:
    explicit Booking(NodeId self) : self_(self) {}

    // A neighbour that lacks nothing sent us a symbol.
    void hear_server(Instant now, NodeId neighbour);
    // Books with the best host known if `wanted`, and otherwise ends our booking. Returns the host, if any.
    NodeId renew(Instant now, bool wanted);
    // A neighbour's report, which names `host` or no_node.
    void hear(Instant now, NodeId client, NodeId host);

    [[nodiscard]] bool has_host(Instant now) const;
    [[nodiscard]] bool is_client(Instant now) const { return client_ == self_ && now < until_; }
    [[nodiscard]] bool is_host(Instant now) const { return host_ == self_ && now < until_; }
    [[nodiscard]] NodeId client() const { return client_; }
    [[nodiscard]] bool stands(Instant now) const { return now < until_; }
    [[nodiscard]] SlotUse use_of(Instant now, Stamp slot) const;

private:
    NodeId self_;
    NodeId client_ = no_node;
    NodeId host_ = no_node;
    Instant until_ = Instant::min();

    NodeId server_ = no_node;  // our choice of a host
    Instant server_heard_ = Instant::min();
};

}  // namespace emberline
