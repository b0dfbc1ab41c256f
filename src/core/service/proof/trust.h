#pragma once

#include "core/port/config.h"
#include "core/service/proof/pair_keyring.h"
#include "core/service/roster/admin_chain.h"

namespace emberline {

class AdminWatch;

// Whose proofs count at this node, and which of its pair keys still do.
class Trust {
public:
    explicit Trust(const NodeConfig& config) : config_(config), pair_keys_(config) {}

    // Until then it goes by the bundle alone.
    void follow(const AdminChain& orders, const AdminWatch* watch = nullptr) {
        orders_ = &orders;
        watch_ = watch;
    }

    // Nothing if that id was no valid console at that index.
    [[nodiscard]] std::optional<PublicKey> console_key(NodeId console, LogIndex index) const;
    [[nodiscard]] Holder holder(NodeId id, LogIndex index = end_of_log) const;
    [[nodiscard]] AdminNumber order_count() const { return orders_ == nullptr ? 0 : orders_->count(); }
    [[nodiscard]] LogIndex last_order_at() const {
        return order_count() == 0 ? 0 : orders_->links().back().index;
    }
    // The index of the first order past that count which has voided the id.
    [[nodiscard]] std::optional<LogIndex> voided_at(NodeId id, AdminNumber after) const;
    // Of this unit.
    [[nodiscard]] Standing standing_at(LogIndex index) const;
    // As AdminWatch has them.
    [[nodiscard]] bool may_lack_orders() const;
    [[nodiscard]] bool lacks_orders() const;

    // At a console, with the target's present holder. Nothing if that may be a unit which it does not know
    // of.
    [[nodiscard]] std::optional<PairKey> pair_key(NodeId target) const;
    // Likewise, by the orders that it has, unless it knows that it lacks some.
    [[nodiscard]] std::optional<PairKey> last_known_pair_key(NodeId target) const;
    // The same key at the other end: this unit's, with whoever was that console at that index.
    [[nodiscard]] std::optional<PairKey> key_with(NodeId console, LogIndex index) const;
    // A console that replaces another signs all that it sends, until the log shows that it has taken over.
    // So does one that may lack a record, since that may have ended it.
    [[nodiscard]] bool signs_all() const;
    void set_signs_all(bool signs_all) { signs_all_ = signs_all; }

private:
    [[nodiscard]] std::optional<PairKey> key_toward(NodeId target) const;

    const NodeConfig& config_;
    PairKeyring pair_keys_;
    const AdminChain* orders_ = nullptr;
    const AdminWatch* watch_ = nullptr;
    bool signs_all_ = false;
};

}  // namespace emberline
