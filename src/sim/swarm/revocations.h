// The fault search's revocations: when they strike, the operator who gives them, and what must hold of them.
#pragma once

#include "sim/simulated_register.h"
#include "sim/swarm/watch.h"

namespace emberline {

// A record of the authority takes up to some ten seconds, and should meet the faults at every stage.
[[nodiscard]] TrueTime near_a_fault(Random& random, const Scenario& scenario);
// Leaves a console, and the rest of the field in one piece.
void add_revocations(Random& random, Plot& plot);

class Revocations {
public:
    Revocations(const Plot& plot, Mesh& mesh, Watch& watch);

    void revoke(NodeId unit);
    void resend_at(NodeId console);
    void resend();  // at any console that is running
    [[nodiscard]] SimulatedRegister& office() { return office_; }
    // Gives a console that is down a new bundle and an empty disk.
    void replace(NodeId console);
    // Throws if a node has gone back to an older key within a boot, or a void bundle has come by a later one.
    void check_keys();

    [[nodiscard]] bool is_revoked(NodeId node) const { return office_.history().revoked.contains(node); }
    [[nodiscard]] std::vector<NodeId> remaining() const;
    // Sends the open orders until every remaining node follows them. If not, what is wrong.
    [[nodiscard]] std::optional<std::string> see_through(Duration limit);

private:
    [[nodiscard]] std::optional<NodeId> running_console();

    struct KeyInUse {
        KeyNumber number = 0;
        std::uint32_t boot = 0;
        bool is_on_trial = false;  // it has started empty, and has seen no order work
    };

    Mesh& mesh_;
    Watch& watch_;
    SimulatedRegister office_;
    std::map<NodeId, KeyNumber> shut_out_from_;  // the first key that a revoked unit must not get
    std::map<NodeId, KeyInUse> keys_;
};

}  // namespace emberline
