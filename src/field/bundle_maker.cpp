#include "field/bundle_maker.h"

#include "bundle/secrets.h"

namespace emberline {

BundleMaker::BundleMaker(const Register& known) : known_(known) {
    if (known.authority) {
        issuer_.emplace(*known.authority, known.roles);
    }
}

Bundle BundleMaker::new_bundle(NodeId id) const {
    Bundle bundle = known_.mesh;
    bundle.config.id = id;
    bundle.config.role = known_.roles.at(id);
    bundle.api_token = fresh_token();
    bundle.read_token = fresh_token();
    if (issuer_) {
        bundle.config.credentials = issuer_->credentials_for(id);
    }
    apply_history(known_.history, bundle.config);
    bring_up_to_date(bundle.config);
    return bundle;
}

Bundle BundleMaker::stand_in_bundle(NodeId id) const {
    Bundle bundle = new_bundle(id);
    // An open order may never count, and the pair keys would then be wrong. Without them a console signs.
    if (bundle.config.credentials && known_.history.confirmed < known_.history.orders.size()) {
        bundle.config.credentials->pair_keys.clear();
    }
    return bundle;
}

void BundleMaker::bring_up_to_date(NodeConfig& config) const {
    config.directory = known_.names.share_of(config.id, config.role);
    config.nodes_at_founding = known_.mesh.config.nodes_at_founding;
    if (config.role == Role::console) {
        std::set<NodeId> roster{config.roster.begin(), config.roster.end()};
        for (const auto& [id, role] : known_.roles) {
            roster.insert(id);
        }
        config.roster.assign(roster.begin(), roster.end());
    }
}

}  // namespace emberline
