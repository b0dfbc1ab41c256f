#include "sim/simulated_register.h"

#include "scenario/provisioning.h"

namespace emberline {

SimulatedRegister::SimulatedRegister(const Scenario& scenario, Mesh& mesh)
    : mesh_(mesh), first_(mesh.host(mesh.nodes().front()).config()), authority_(authority_of(scenario)) {
    for (const ScenarioNode& node : scenario.nodes) {
        roles_[node.id] = node.role;
    }
}

void SimulatedRegister::sign(const UnitChange& change) {
    order_change(change, authority_, roles_, history_);
}

bool SimulatedRegister::hand_to(NodeId console) {
    bool taken = false;
    mesh_.call(console,
               [&](Node& node, Instant now) { taken = !node.carry_orders(now, open_orders(history_)); });
    return taken;
}

bool SimulatedRegister::has_taken_effect(NodeId node) {
    const RevocationStatus status = mesh_.status(node).revocation;
    return status.orders == history_.orders.size() && status.key == newest_key(history_);
}

NodeConfig SimulatedRegister::bundle_for(NodeId node) const {
    NodeConfig config = first_;
    config.id = node;
    config.role = roles_.at(node);
    config.credentials = CredentialIssuer{authority_, roles_}.credentials_for(node);
    apply_history(history_, config);
    return config;
}

}  // namespace emberline
