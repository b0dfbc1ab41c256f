#include "sim/simulated_register.h"

#include "core/base/require.h"
#include "core/service/admin/amendments.h"
#include "scenario/provisioning.h"

namespace emberline {

SimulatedRegister::SimulatedRegister(const Scenario& scenario, Mesh& mesh)
    : mesh_(mesh), first_(mesh.host(mesh.nodes().front()).config()), authority_(authority_of(scenario)) {
    for (const ScenarioNode& node : scenario.nodes) {
        roles_[node.id] = node.role;
        founding_.add({node.id, node.label.name, node.label.zones});
    }
}

void SimulatedRegister::sign(const UnitChange& change) {
    order_change(change, authority_, roles_, history_);
    for (const auto& nodes : {change.revoked, change.replaced}) {
        for (const NodeId node : nodes) {
            note_end_of(node);
        }
    }
}

void SimulatedRegister::relabel(std::vector<UnitLabel> labels, bool restates) {
    RosterLog roster{FoundingRoster{founding_}};
    for (LogIndex index = 0; const Bytes& record : history_.orders) {
        roster.apply(++index, read_order_as<UnitRecord>(record).value());
    }
    order_amendments(roster, {std::move(labels), restates}, authority_, roles_, history_);
}

void SimulatedRegister::retire(const std::vector<NodeId>& units) {
    order_retirement(units, 0, authority_, roles_, history_);
    std::ranges::for_each(units, [this](NodeId unit) { note_end_of(unit); });
}

NodeConfig SimulatedRegister::enrol(NodeId id, Role role, const std::optional<UnitLabel>& label,
                                    AdminSalt salt) {
    emberline::enrol(id, role, label, salt, authority_, roles_, history_);
    note_end_of(id);
    return bundle_for(id);
}

void SimulatedRegister::install_new_unit(NodeId id, const std::optional<UnitLabel>& label) {
    mesh_.host(id).install(enrol(id, roles_.at(id), label));
    mesh_.host(id).disk().folder = {};
}

void SimulatedRegister::note_end_of(NodeId unit) {
    mesh_.host(first_.id).agreement().note_voided(unit, issue_of(bundle_for(unit)));
}

bool SimulatedRegister::hand_to(NodeId console) {
    bool taken = false;
    mesh_.call(console,
               [&](Node& node, Instant now) { taken = !node.carry_orders(now, open_orders(history_)); });
    return taken;
}

void SimulatedRegister::order_to_go_on(NodeId node, std::vector<NodeId> gone) {
    const NodeStatus status = mesh_.status(node);
    std::set<NodeId> survivors(status.voters.begin(), status.voters.end());
    std::ranges::for_each(gone, [&](NodeId voter) { survivors.erase(voter); });
    mesh_.host(node).agreement().copies().see_survivors(survivors.empty() ? std::set{node} : survivors);
    const Bytes order =
        sign_admin_record(authority_.signing_key(),
                          GoOnRecord{status.view, status.view_name, ++go_on_serial_, std::move(gone), node});
    mesh_.call(node, [&](Node& taker, Instant now) {
        require(!taker.carry_orders(now, {&order, 1}), "any node takes an order to go on");
    });
}

bool SimulatedRegister::has_taken_effect(NodeId node) {
    const RevocationStatus status = mesh_.status(node).revocation;
    return status.orders == history_.orders.size() && status.key == newest_key(history_);
}

NodeConfig SimulatedRegister::bundle_for(NodeId node) const {
    NodeConfig config = first_;
    config.id = node;
    config.role = roles_.at(node);
    config.directory = founding_.share_of(node, config.role);
    config.credentials = CredentialIssuer{authority_, roles_}.credentials_for(node);
    apply_history(history_, config);
    return config;
}

}  // namespace emberline
