#pragma once

#include "core/replica/log/log_feed.h"
#include "core/replica/order_feed.h"

namespace emberline {

// A node that started at the present, or is refilling, cannot compare a stray's log with the mesh's. So it
// asks in a notice for the hash at the stray's tip, and any node of its view that has the entry answers.
class HashInquiry {
public:
    HashInquiry(const OrderFeed& order, LogFeed& log, GossipStore& gossip)
        : order_(order), log_(log), gossip_(gossip) {}

    void ask(NodeId stray, LogIndex index);
    void hear(const Notice& notice);
    // From this node's log, or else from the answer about that stray.
    [[nodiscard]] std::optional<LogHash> hash_at(NodeId stray, LogIndex index) const;

private:
    [[nodiscard]] NoticeKey key_of(NodeId stray) const;
    [[nodiscard]] const Notice* find(NodeId stray) const;

    const OrderFeed& order_;
    LogFeed& log_;
    GossipStore& gossip_;
};

}  // namespace emberline
