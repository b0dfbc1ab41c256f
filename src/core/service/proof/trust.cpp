#include "core/service/proof/trust.h"

#include "core/service/roster/admin_watch.h"

namespace emberline {

std::optional<PublicKey> Trust::console_key(NodeId console, LogIndex index) const {
    if (orders_ != nullptr) {
        return orders_->console_key(console, index);
    }
    const auto key = config_.credentials.consoles.find(console);
    return key == config_.credentials.consoles.end() ? std::nullopt : std::optional{key->second};
}

Holder Trust::holder(NodeId id, LogIndex index) const {
    return orders_ != nullptr ? orders_->roster().holder(id, index) : Holder{};
}

// A retirement voids an id too, but does not say that its unit is in the wrong hands.
std::optional<LogIndex> Trust::voided_at(NodeId id, AdminNumber after) const {
    for (AdminNumber place = after; place < order_count(); ++place) {
        if (const AdminChain::Link& link = orders_->links()[place];
            std::ranges::count(link.order.voided, id) > 0 && !link.order.retired.contains(id)) {
            return link.index;
        }
    }
    return std::nullopt;
}

Standing Trust::standing_at(LogIndex index) const {
    return orders_ != nullptr ? orders_->roster().standing_of(config_, index) : Standing::holder;
}

bool Trust::may_lack_orders() const {
    return watch_ != nullptr && watch_->may_lack_some();
}

bool Trust::lacks_orders() const {
    return watch_ != nullptr && watch_->lacks_some();
}

bool Trust::signs_all() const {
    return signs_all_ || (watch_ != nullptr && !watch_->knows_all_through(end_of_log));
}

std::optional<PairKey> Trust::pair_key(NodeId target) const {
    if (watch_ != nullptr && !watch_->knows_all_through(end_of_log)) {
        return std::nullopt;
    }
    return key_toward(target);
}

std::optional<PairKey> Trust::last_known_pair_key(NodeId target) const {
    return lacks_orders() ? std::nullopt : key_toward(target);
}

std::optional<PairKey> Trust::key_toward(NodeId target) const {
    const Holder present = holder(target);
    const bool has_stale_bundle = present.own_since > config_.orders.count ||
                                  (orders_ != nullptr && orders_->supersedes(config_.orders.open));
    return has_stale_bundle && !present.is_enrolled ? std::nullopt : pair_keys_.toward(target, present);
}

std::optional<PairKey> Trust::key_with(NodeId console, LogIndex index) const {
    const std::optional<PublicKey> key = console_key(console, index);
    return key ? pair_keys_.with(*key, holder(config_.id, index)) : std::nullopt;
}

}  // namespace emberline
