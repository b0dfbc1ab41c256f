#pragma once

#include "core/port/config.h"
#include "core/revocation/order_chain.h"

namespace emberline {

// Whose proofs count at this node, and which of its pair keys still do.
class Trust {
public:
    explicit Trust(const NodeConfig& config) : credentials_(config.credentials), at_issue_(config.orders) {}

    // Until then it goes by the bundle alone.
    void follow(const OrderChain& orders) { orders_ = &orders; }

    // Nothing if that id was no valid console at that index.
    [[nodiscard]] std::optional<PublicKey> console_key(NodeId console, LogIndex index) const {
        if (orders_ != nullptr) {
            return orders_->console_key(console, index);
        }
        return credentials_ ? find(credentials_->consoles, console) : std::nullopt;
    }
    // At a console. Nothing if the target has a key that this console's bundle does not know.
    [[nodiscard]] std::optional<PairKey> pair_key(NodeId target) const {
        if (orders_ != nullptr && orders_->voided(at_issue_.count).contains(target)) {
            return std::nullopt;
        }
        return credentials_ ? find(credentials_->pair_keys, target) : std::nullopt;
    }
    // False if a MAC at that index was made for an earlier unit with this id.
    [[nodiscard]] bool has_own_key_at(LogIndex index) const {
        const OrderNumber since = at_issue_.own_since;
        return since == 0 ||
               (orders_ != nullptr && since <= orders_->count() && orders_->links()[since - 1].index < index);
    }

private:
    template <typename Key>
    static std::optional<Key> find(const std::map<NodeId, Key>& keys, NodeId id) {
        const auto key = keys.find(id);
        return key == keys.end() ? std::nullopt : std::optional{key->second};
    }

    const std::optional<Credentials>& credentials_;
    const OrdersAtIssue& at_issue_;
    const OrderChain* orders_ = nullptr;
};

}  // namespace emberline
