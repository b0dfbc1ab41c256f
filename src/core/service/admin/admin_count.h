#pragma once

#include "core/service/admin/admin_watch.h"

namespace emberline {

// Tells a console whether it knows every order before an entry of its own. One that has leapt over part of
// the log gets that part's orders as notices, and nothing says when the last has come. So it asks how many
// there are, and any node with the whole log answers. The mesh has one such notice, for the furthest index.
class AdminCount {
public:
    static constexpr NoticeKey key{.topic = Topic::unit_order};

    AdminCount(const NodeConfig& /*config*/, const Log& log, const AdminChain& orders,
               const AdminWatch& watch, GossipStore& gossip_store)
        : log_(log), orders_(orders), watch_(watch), gossip_store_(gossip_store) {}

    // The log's new tip may be an order, which the chain passes over unless it has all those before.
    void note_possible_order(LogIndex index);
    [[nodiscard]] bool knows_all_through(LogIndex index) const;
    void ask();
    void hear(const Notice& notice);
    // Call it now and then.
    void answer();

private:
    // No order after this index has passed unread.
    [[nodiscard]] LogIndex last_unread() const;

    const Log& log_;
    const AdminChain& orders_;
    const AdminWatch& watch_;
    GossipStore& gossip_store_;
    LogIndex passed_over_ = 0;
    // The last answer, which a later question displaces among the notices.
    LogIndex counted_through_ = 0;
    AdminNumber count_ = 0;
};

}  // namespace emberline
