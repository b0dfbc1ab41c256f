#include "core/service/proof/trust.h"

#include "core/service/admin/admin_watch.h"
#include "core/service/proof/crypto.h"

namespace emberline {

namespace {

template <typename Key>
std::optional<Key> find(const std::map<NodeId, Key>& keys, NodeId id) {
    const auto key = keys.find(id);
    return key == keys.end() ? std::nullopt : std::optional{key->second};
}

}  // namespace

std::optional<PublicKey> Trust::console_key(NodeId console, LogIndex index) const {
    if (orders_ != nullptr) {
        return orders_->console_key(console, index);
    }
    return find(credentials_.consoles, console);
}

const AdminChain::Link* Trust::replacement(NodeId console, LogIndex index) const {
    return orders_ != nullptr ? orders_->replacement(console, index) : nullptr;
}

bool Trust::is_voided_since_issue(NodeId node, LogIndex index) const {
    return orders_ != nullptr && std::ranges::any_of(orders_->links(), [&](const AdminChain::Link& link) {
               return link.order.number > at_issue_.count && link.index < index &&
                      std::ranges::count(link.order.voided, node) > 0;
           });
}

bool Trust::may_lack_orders() const {
    return watch_ != nullptr && watch_->may_lack_some();
}

bool Trust::lacks_orders() const {
    return watch_ != nullptr && watch_->lacks_some();
}

std::optional<PairKey> Trust::pair_key(NodeId target) const {
    if (watch_ != nullptr && !watch_->is_abreast()) {
        return std::nullopt;
    }
    if (orders_ != nullptr &&
        (orders_->voided(at_issue_.count).contains(target) || orders_->supersedes(at_issue_.open))) {
        return std::nullopt;
    }
    return find(credentials_.pair_keys, target);
}

std::optional<PairKey> Trust::key_with(NodeId console, LogIndex index) const {
    const std::optional<PublicKey> key = console_key(console, index);
    return key ? std::optional{pair_key_of(credentials_.own, *key)} : std::nullopt;
}

}  // namespace emberline
