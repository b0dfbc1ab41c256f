// Works out from the traces which faults struck beyond the scenario's: a lost machine, a killed process.
#pragma once

#include <map>
#include <set>

#include "medium/trace.h"

namespace emberline::cluster {

class Outages {
public:
    // Takes every row of every trace, in any order.
    void see(const trace::Row& row);

    // Nodes with the same outage share one fault.
    [[nodiscard]] std::vector<Fault> faults(TrueTime end) const;
    // How often the node had booted by then.
    [[nodiscard]] std::uint32_t boots_by(NodeId node, TrueTime time) const;

private:
    // At equal times a loss comes first, and the return last.
    enum class Change : std::uint8_t { lost, planned_boot, boot, blank_boot, found };
    using History = std::multiset<std::pair<TrueTime, Change>>;

    [[nodiscard]] static std::vector<Fault> faults_of(const History& history);

    std::map<NodeId, History> histories_;
};

}  // namespace emberline::cluster
