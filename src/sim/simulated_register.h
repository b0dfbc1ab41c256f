#pragma once

#include "core/service/admin/admin_issuer.h"
#include "sim/mesh.h"

namespace emberline {

// The register of a simulated mesh, and the operator who revokes units with it.
class SimulatedRegister {
public:
    // The mesh has the configurations of provision_run(scenario).
    SimulatedRegister(const Scenario& scenario, Mesh& mesh);

    void sign(const UnitChange& change);
    // These two sign records that hand_to() then delivers.
    void relabel(std::vector<UnitLabel> labels, bool restates = false);
    void retire(const std::vector<NodeId>& units);
    // The bundle of a new unit with that id. `label` is for an id that the founding roster lacks.
    NodeConfig enrol(NodeId id, Role role, const std::optional<UnitLabel>& label = {}, AdminSalt salt = 0);
    // Puts such a unit, with an empty disk, in the place of one that is down.
    void install_new_unit(NodeId id, const std::optional<UnitLabel>& label = {});
    // As when the log has shown it that id's newest unit. The next key leaves the earlier ones out.
    void learn_of_enrolment(NodeId id) {
        note_enrolment(Bytes{history_.enrolments.at(id)}, authority_, roles_, history_);
    }
    // Gives the open orders to a running console. False if it refuses them.
    bool hand_to(NodeId console);
    // Gives a running node an order to go on from its view.
    void order_to_go_on(NodeId node, std::vector<NodeId> gone);
    // The record of a history that a running node would begin now, if so many units answered its census.
    [[nodiscard]] History sign_history(NodeId node, std::size_t answering, bool abandons = false);
    // False if that node refuses it.
    bool begin(const History& history);
    // Both steps, as `emberline go-on` takes them. By default all running units answer.
    bool go_on(NodeId node, const std::vector<NodeId>& gone, std::optional<std::size_t> answering = {});
    // Whether a running node has every order, and uses the newest key.
    [[nodiscard]] bool has_taken_effect(NodeId node);
    void confirm() { confirm_orders(history_); }
    // The bundle that this id would be given now.
    [[nodiscard]] NodeConfig bundle_for(NodeId node) const;

    [[nodiscard]] const AdminHistory& history() const { return history_; }

private:
    // Its bundles so far may give commands that count as forged.
    void note_end_of(NodeId unit);

    Mesh& mesh_;
    NodeConfig first_;
    Directory founding_;
    Authority authority_;
    std::map<NodeId, Role> roles_;
    AdminHistory history_;
    std::uint64_t go_on_serial_ = 0;
};

}  // namespace emberline
