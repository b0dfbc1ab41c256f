#include "field/bundle_maker.h"

#include <algorithm>

#include "bundle/secrets.h"

namespace emberline {
namespace {

// Of an order of units, or of a page.
AdminNumber number_of(const Bytes& order) {
    const std::optional<KeyPage> page = read_order_as<KeyPage>(order);
    return page ? page->number : read_order_as<UnitRecord>(order).value().number;
}

}  // namespace

BundleMaker::BundleMaker(const Register& known) : known_(known), issuer_(known.authority, known.roles) {}

Bundle BundleMaker::new_bundle(NodeId id) const {
    Bundle bundle = known_.mesh;
    bundle.config.id = id;
    bundle.config.role = known_.roles.at(id);
    bundle.api_token = fresh_token();
    bundle.read_token = fresh_token();
    bundle.config.credentials = issuer_.credentials_for(id);
    apply_history(known_.history, bundle.config);
    // An old copy's key would leave out the units that it lacks. `revoke` asks the mesh for those first.
    if (known_.may_lack_revisions) {
        std::erase_if(bundle.config.orders.open,
                      [](const Bytes& order) { return read_order_as<KeyPage>(order).has_value(); });
    }
    bring_up_to_date(bundle.config);
    return bundle;
}

// An open order takes effect when a console brings it, and its replacement may be a spare in a box. So this
// bundle is dated before all the open orders that it does not need itself.
Bundle BundleMaker::stand_in_bundle(NodeId id) const {
    Bundle bundle = new_bundle(id);
    OrdersAtIssue& orders = bundle.config.orders;
    orders.count = std::max(known_.history.confirmed, last_order_about(known_.history, id));
    std::erase_if(orders.open, [&](const Bytes& order) { return number_of(order) > orders.count; });
    // The register has only their next keys. A console signs what it sends to those.
    for (const NodeId voided : voided_after(known_.history, orders.count)) {
        bundle.config.credentials.pair_keys.erase(voided);
    }
    return bundle;
}

bool BundleMaker::has_present_keys(const NodeConfig& config) const {
    const Credentials& held = config.credentials;
    return held.own == known_.authority.node_key(config.id) && config.role == known_.roles.at(config.id) &&
           (config.role == Role::relay || held.signing == known_.authority.console_key(config.id));
}

void BundleMaker::bring_up_to_date(NodeConfig& config) const {
    config.directory = known_.names.share_of(config.id, config.role);
    config.nodes_at_founding = known_.mesh.config.nodes_at_founding;
    if (config.role == Role::console) {
        Directory& names = config.directory;
        names.revision = known_.undisputed_revision.value_or(names.revision);
        names.names_revision = std::min(names.names_revision, names.revision);
        std::set<NodeId> roster{config.roster.begin(), config.roster.end()};
        for (const auto& [id, role] : known_.roles) {
            roster.insert(id);
        }
        config.roster.assign(roster.begin(), roster.end());
    }
}

}  // namespace emberline
