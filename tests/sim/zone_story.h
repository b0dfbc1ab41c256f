// A small mesh with two zones, and its register. RosterCheck watches every entry that any node hands over.
#pragma once

#include "sim/roster_check.h"
#include "sim/simulated_register.h"
#include "sim/stories.h"

namespace emberline {

class ZoneStory : public testing::Test {
protected:
    static constexpr NodeId console = node(1);
    static constexpr NodeId other_console = node(2);  // it carries the register's records
    static constexpr NodeId gate = node(4);

    static Scenario two_zones(std::size_t units = 6);
    explicit ZoneStory(Scenario field = two_zones(), MeshOptions options = {});

    void SetUp() override;
    void TearDown() override { check.check_senders(); }

    // Each change is one entry of the log.
    void relabel(std::vector<UnitLabel> labels);
    void carry_records();
    void restart(NodeId unit);
    void restart_empty(NodeId unit);
    void heal_after_restart_of(const std::vector<NodeId>& units);

    Mesh::Label queue(Submission submission, NodeId sender = console);
    // Waits until it is accepted, and gives it time for its receipts.
    Mesh::Submitted settle(Mesh::Label label);
    Mesh::Submitted send(Submission submission, NodeId sender = console) {
        return settle(queue(std::move(submission), sender));
    }

    // Nothing while that node holds it back.
    std::optional<Entry> entry_at(NodeId unit, LogIndex index);
    // The entries that a unit finds its id in, and those of them that it may act on.
    std::vector<LogIndex> naming(NodeId unit);
    std::vector<LogIndex> binding(NodeId unit);
    // The newest entries that a node lists for a unit, newest first. Nothing if it refuses.
    std::optional<std::vector<LogIndex>> listed_for(NodeId unit, std::uint64_t count,
                                                    NodeId reader = console);

    const Scenario scenario;
    Mesh mesh;
    SimulatedRegister office{scenario, mesh};
    RosterCheck check{scenario, mesh};
    std::uint8_t sent = 0;
};

}  // namespace emberline
