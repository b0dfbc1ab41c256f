// One node's part in the authority's orders: docs/maintainers/revocation.md.
#pragma once

#include "core/replica/log/stored_entry.h"
#include "core/replica/order/order.h"
#include "core/service/admin/courier.h"
#include "core/service/admin/revocation_status.h"
#include "core/service/roster/duplicate_ids.h"

namespace emberline {

class Revocation {
public:
    // The references outlive it. `console` is null at a relay.
    Revocation(const NodeConfig& config, const Records& records, WriteQueue& writes,
               GossipStore& gossip_store, AdminChain& chain, Console* console);

    // Takes each entry as it joins the log's gapless prefix, after the chain has.
    void on_prefix(LogIndex index, const StoredEntry& entry);
    void hear_page(const Notice& notice) { keys_.hear(notice); }
    void set_owes_introduction(bool owes) { owes_introduction_ = owes; }
    // Why this node does not take them, in words; nothing if it does.
    [[nodiscard]] std::optional<std::string> carry(Instant now, std::span<const Bytes> signed_orders,
                                                   Order& ordering);

    [[nodiscard]] bool has_news() const { return chain_.has_news() || keys_.has_news(); }
    // Call this after every change above the transport.
    void step(Instant now, Order& order, const DuplicateIds& twins);
    [[nodiscard]] std::optional<Instant> next_deadline() const { return deadline_; }

    [[nodiscard]] KeyStore& keys() { return keys_; }
    // Or replaced, or retired.
    [[nodiscard]] bool is_revoked() const { return is_revoked_; }
    [[nodiscard]] bool is_disowned() const { return is_disowned_; }
    // What is_revoked() will say after the next step.
    [[nodiscard]] bool is_void() const;
    [[nodiscard]] Standing standing() const;
    [[nodiscard]] bool is_holder() const { return standing() == Standing::holder; }
    // Nothing if the id is retired.
    [[nodiscard]] std::optional<UnitGeneration> generation_of(NodeId id) const;
    [[nodiscard]] RevocationStatus status(Instant now) const;

private:
    void follow_news(Instant now, Order& order);
    void pass_records_on(Instant now, const Order& order);
    [[nodiscard]] bool is_named_by_no_order() const;
    [[nodiscard]] bool have_all_left(const Order& order) const;
    void step_key_change(Instant now, Order& order, const DuplicateIds& twins);

    const NodeConfig& config_;
    AdminChain& chain_;
    KeyStore keys_;
    KeyNumber key_in_use_ = 0;
    std::optional<Courier> courier_;
    std::set<NodeId> leaving_;  // voided by the orders that the next key follows
    Barred barred_;
    std::optional<Instant> next_key_since_;
    std::optional<Instant> deadline_;
    std::optional<ViewNumber> pulsed_view_;
    Instant revoked_since_;  // as far as this boot knows
    bool is_revoked_ = false;
    bool is_disowned_ = false;
    bool owes_introduction_ = false;
    bool is_barred_by_others_ = false;  // it replaces a unit whose id they keep out
};

}  // namespace emberline
