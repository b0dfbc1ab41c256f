// The least time in which this radio could deliver a command everywhere, whatever the protocol spent.
#pragma once

#include <map>

#include "scenario/links.h"

namespace emberline {

// No frame is lost, collides or waits, and each takes the fewest hops. The command is saved and crosses the
// field in frames without a header. Clocks reach the voters, and votes every node, in frames of 16 bytes.
// Faults and IP links are left out, and so is the queue that a load past the channel's capacity must form.
class LeastTime {
public:
    explicit LeastTime(const Scenario& scenario) : scenario_(scenario), links_(link_spells(scenario)) {}

    // It is quickest if the commands come in time order.
    [[nodiscard]] Duration of(const OfferedCommand& command, std::span<const NodeId> voters);

private:
    void move_to(TrueTime time);
    // By place in Scenario::nodes, and negative where no way leads.
    [[nodiscard]] const std::vector<int>& hops_from(NodeId node);

    const Scenario& scenario_;
    std::vector<LinkSpell> links_;
    TrueTime time_ = forever;
    std::vector<std::vector<std::size_t>> listeners_;  // at that time
    std::map<NodeId, std::vector<int>> hops_;
};

}  // namespace emberline
