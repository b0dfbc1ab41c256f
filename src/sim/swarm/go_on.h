// The fault search's orders to go on. They keep to what docs/operators/guarantees.md calls safe.
#pragma once

#include "sim/simulated_register.h"
#include "sim/swarm/watch.h"

namespace emberline {

// Also takes every old, wiped or damaged disk out of the plot.
void add_orders_to_go_on(Random& random, Plot& plot);

class GoOnOperator {
public:
    GoOnOperator(const Plot& plot, Mesh& mesh, Watch& watch, SimulatedRegister& office, Seed seed)
        : plot_(plot), mesh_(mesh), watch_(watch), office_(office), random_(seed) {}

    // Calls some of a running node's voters gone, though they are not.
    void misjudge_at(NodeId node);
    // Destroys relays that vote, and gives orders until the view has none of them. Returns the other nodes.
    [[nodiscard]] std::vector<NodeId> destroy_voters(Duration limit);
    // Those relays turn up again, some with their disks and some emptied, in any order. One that raises an
    // alarm is emptied too. Returns what is wrong, unless all then have the log.
    // But if they are a quorum, and the history that went on counted few, theirs may rightly win. They then
    // wait for let_voters_return(), and for checks that allow two logs.
    [[nodiscard]] std::optional<std::string> bring_back_voters(Duration limit,
                                                               const std::set<NodeId>& forgetful);
    void let_voters_return();
    // A relay of the working mesh is told to go on alone, and dies too soon. Returns what is wrong, unless
    // the rest resume.
    [[nodiscard]] std::optional<std::string> interrupt_an_order(Duration limit,
                                                                const std::set<NodeId>& forgetful);

private:
    struct Return {
        NodeId voter{};
        Duration gap{};
    };

    void start_empty(NodeId node);

    const Plot& plot_;
    Mesh& mesh_;
    Watch& watch_;
    SimulatedRegister& office_;
    Random random_;
    std::vector<NodeId> destroyed_;
    std::size_t seats_ = 0;  // then
    std::vector<Return> returns_;
};

}  // namespace emberline
