#include "field/bundle_maker.h"

#include <algorithm>

#include "bundle/secrets.h"

namespace emberline {
namespace {

// Of an order of units, or of a page. An enrolment has none.
AdminNumber number_of(const Bytes& order) {
    const std::optional<KeyPage> page = read_order_as<KeyPage>(order);
    return page ? page->number : read_order_as<UnitRecord>(order).value_or(UnitRecord{}).number;
}

}  // namespace

BundleMaker::BundleMaker(const Register& known) : known_(known), issuer_(known.authority, known.roles) {}

Bundle BundleMaker::new_bundle(NodeId id) const {
    Bundle bundle = known_.mesh;
    NodeConfig& config = bundle.config;
    config.id = id;
    config.role = known_.roles.at(id);
    config.directory = config.directory.share_of(id, config.role);
    config.former_roster = config.former_roster.share_of(id, config.role);
    config.roster = config.role == Role::console ? known_.ids() : std::vector<NodeId>{};
    bundle.api_token = fresh_token();
    bundle.read_token = fresh_token();
    config.credentials = issuer_.credentials_for(id);
    apply_history(known_.history, config);

    // Switching this unit on must revoke no other, so it is dated before the open orders that it does not
    // need.
    OrdersAtIssue& orders = config.orders;
    orders.count = std::max(known_.history.confirmed, last_order_about(known_.history, id));
    std::erase_if(orders.open, [&](const Bytes& order) { return number_of(order) > orders.count; });
    // The register has only their next keys.
    for (const NodeId voided : voided_after(known_.history, orders.count)) {
        config.credentials.pair_keys.erase(voided);
    }
    std::erase_if(config.credentials.pair_keys, [&](const auto& pair) {
        return !known_.renews_consoles && !known_.is_founding_unit(pair.first);
    });
    return bundle;
}

Bundle BundleMaker::renewed_bundle(NodeId id, const std::filesystem::path& folder) const {
    Bundle bundle = new_bundle(id);
    if (const std::optional<Bundle> old = find_bundle(folder); old && is_of_latest_unit(old->config)) {
        bundle.api_token = old->api_token;
        bundle.read_token = old->read_token.empty() ? bundle.read_token : old->read_token;
    }
    return bundle;
}

bool BundleMaker::is_of_latest_unit(const NodeConfig& config) const {
    const Credentials& held = config.credentials;
    if (config.mesh != known_.mesh.config.mesh || !known_.roles.contains(config.id)) {
        return false;
    }
    const Credentials latest = issuer_.credentials_for(config.id);
    return held.empty() || (held.own == latest.own && held.signing == latest.signing);
}

}  // namespace emberline
