#pragma once

#include "core/port/config.h"
#include "core/service/admin/admin_chain.h"

namespace emberline {

class AdminWatch;

// Whose proofs count at this node, and which of its pair keys still do.
class Trust {
public:
    explicit Trust(const NodeConfig& config) : credentials_(config.credentials), at_issue_(config.orders) {}

    // Until then it goes by the bundle alone.
    void follow(const AdminChain& orders, const AdminWatch* watch = nullptr) {
        orders_ = &orders;
        watch_ = watch;
    }

    // Nothing if that id was no valid console at that index.
    [[nodiscard]] std::optional<PublicKey> console_key(NodeId console, LogIndex index) const;
    // The order that gave the id its key at that index, if another unit had that id before.
    [[nodiscard]] const AdminChain::Link* replacement(NodeId console, LogIndex index) const;
    // By an order before that index, which is later than this node's bundle.
    [[nodiscard]] bool is_voided_since_issue(NodeId node, LogIndex index) const;
    // As AdminWatch has them.
    [[nodiscard]] bool may_lack_orders() const;
    [[nodiscard]] bool lacks_orders() const;

    // At a console. Nothing if the target may have a key that this console's bundle does not know.
    [[nodiscard]] std::optional<PairKey> pair_key(NodeId target) const;
    // The same key at the other end: this unit's, with whoever was that console at that index.
    [[nodiscard]] std::optional<PairKey> key_with(NodeId console, LogIndex index) const;
    // A console that replaces another signs all that it sends, until the log shows that it has taken over.
    [[nodiscard]] bool signs_all() const { return signs_all_; }
    void set_signs_all(bool signs_all) { signs_all_ = signs_all; }

private:
    const Credentials& credentials_;
    const OrdersAtIssue& at_issue_;
    const AdminChain* orders_ = nullptr;
    const AdminWatch* watch_ = nullptr;
    bool signs_all_ = false;
};

}  // namespace emberline
