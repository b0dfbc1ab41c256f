#pragma once

#include <set>
#include <utility>

#include "core/disk/write_queue.h"
#include "core/replica/gossip_store.h"
#include "core/service/admin/admin_record.h"

namespace emberline {

// The authority's orders that are in force, each from its index in the log. They are also held as notices, so
// a node knows them all although its log has a gap, or started late.
class AdminChain {
public:
    struct Link {
        UnitRecord order;
        AdminName name{};
        LogIndex index = 0;
    };

    AdminChain(const Credentials& credentials, const Records& records, WriteQueue& writes,
               GossipStore& gossip_store);

    // Takes the orders of the log. It passes over one that does not follow those that it has.
    void on_entry(LogIndex index, const UnitRecord& order, ByteView signed_order);
    void hear(const Notice& notice);
    // An order to go on has begun that history, in which the log is the same as far as `tip`. Orders past it
    // are forgotten. One that an earlier history tells of is then handed on, since its index means nothing
    // here.
    void enter_history(ViewNumber history, LogIndex tip);
    // Asks the other consoles to put an order in the log.
    void hand_on(const UnitRecord& order, ByteView signed_order);

    [[nodiscard]] const std::vector<Link>& links() const { return links_; }
    [[nodiscard]] AdminNumber count() const { return static_cast<AdminNumber>(links_.size()); }
    // All zeros if there is no such order yet.
    [[nodiscard]] AdminName name_of(AdminNumber number) const;
    [[nodiscard]] std::vector<Bytes> signed_orders() const;
    // The next order, if another console has handed it on.
    [[nodiscard]] const Bytes* handed_on() const;
    // The ids whose bundles were voided by the orders after `after`, up to `through`.
    [[nodiscard]] std::set<NodeId> voided(AdminNumber after, AdminNumber through = ~AdminNumber{0}) const;
    // Nothing if that id was no valid console at that index.
    [[nodiscard]] std::optional<PublicKey> console_key(NodeId console, LogIndex index) const;
    // The order that gave the id its key at that index, if that or an earlier one voided the id. Else null.
    [[nodiscard]] const Link* replacement(NodeId console, LogIndex index) const;
    // Whether the mesh has given the number of any of these to another order.
    [[nodiscard]] bool supersedes(std::span<const Bytes> signed_orders) const;
    // Those that were consoles once, and are none now, nor about to be.
    [[nodiscard]] std::set<NodeId> former_consoles() const;
    // Whether the notices have changed since the last call.
    [[nodiscard]] bool take_news() { return std::exchange(news_, false); }
    [[nodiscard]] bool has_news() const { return news_; }

private:
    [[nodiscard]] NoticeKey key_of(AdminNumber number) const;
    [[nodiscard]] const Notice* find(AdminNumber number) const;
    void keep(AdminNumber number, const Notice& notice);
    void link_up();

    const Credentials& credentials_;
    WriteQueue& writes_;
    GossipStore& gossip_store_;
    std::vector<Link> links_;
    ViewNumber history_ = 0;
    bool news_ = true;
};

}  // namespace emberline
