// The two things that ordering needs its transport to get right. tools/node_rules.toml breaks each.
#include "scenario/provisioning.h"
#include "sim/simulated_register.h"
#include "sim/stories.h"

namespace emberline {
namespace {

TEST(TransportStory, AVoteThatTravelsByUnicastCountsOnlyOnceItsVoterHasSavedIt) {
    Scenario scenario = field(ribbon_of(48), 3);
    add_load(scenario, nodes(1, 3), 1, 0s, 60s);
    std::vector<NodeConfig> configs = provision_run(scenario);
    for (NodeConfig& config : configs) {
        config.nodes_at_founding = 600;
    }
    Mesh mesh{scenario, {{.configs = configs}}};
    std::size_t unicasts = 0;
    mesh.on_air = [&](const AirRecord& record) { unicasts += record.purpose == Purpose::unicast ? 1 : 0; };
    warm_up(mesh);
    mesh.run_for(30s);
    ASSERT_GT(unicasts, 0);

    std::vector<NodeId> voters = mesh.status(node(1)).voters;
    voters.resize(5);
    std::ranges::for_each(voters, [&](NodeId voter) { mesh.act(ActionKind::fill_disk, voter); });
    const Mesh::Label unsaved = mesh.submit(node(1), "evacuate");
    mesh.run_for(30s);
    EXPECT_FALSE(mesh.submitted().at(unsaved).accepted_at);

    std::ranges::for_each(voters, [&](NodeId voter) { mesh.act(ActionKind::free_disk, voter); });
    EXPECT_TRUE(makes_progress(mesh, 90s));
}

TEST(TransportStory, AMeshThatGrowsLargeBeginsToCollectWithNoRestart) {
    Scenario scenario = field(ribbon_of(48), 3);
    add_load(scenario, nodes(1, 3), 1, 0s, 120s);
    std::vector<NodeConfig> configs = provision_run(scenario);
    for (NodeConfig& config : configs) {
        config.nodes_at_founding = thrifty_nodes_min - 1;
    }
    Mesh mesh{scenario, {{.configs = configs}}};
    SimulatedRegister office{scenario, mesh};
    std::size_t unicasts = 0;
    mesh.on_air = [&](const AirRecord& record) { unicasts += record.purpose == Purpose::unicast ? 1 : 0; };
    warm_up(mesh);
    mesh.run_for(30s);
    ASSERT_EQ(unicasts, 0);

    mesh.crash(node(48));
    office.install_new_unit(node(48), UnitLabel{node(48)});  // with a label, it counts as a further unit
    mesh.boot(node(48));
    mesh.run_for(120s);
    EXPECT_GT(unicasts, 0);
    EXPECT_TRUE(std::ranges::all_of(mesh.submitted(),
                                    [](const auto& one) { return one.second.accepted_at.has_value(); }));
    EXPECT_TRUE(makes_progress(mesh, 30s));
}

// Console 3 takes over console 1's source index, while relays still keep what console 1 stamped past the cut.
TEST(TransportStory, ADroppedSourcesFragmentsAreNotTakenForItsSuccessors) {
    for (Duration apart = 4s; apart < 12s; apart += 1s) {
        Scenario scenario = field(yard_of(14), 3);
        add_load(scenario, nodes(1, 2), 8, 0s, 20s);
        add_load(scenario, {node(3)}, 4, 5s, 20s);
        add_fault(scenario, FaultKind::crash, {node(3)}, -60s, 5s);
        Mesh mesh{scenario};
        warm_up(mesh);
        mesh.run_for(5s);
        std::vector<NodeId> island = nodes(4, 14);
        std::erase_if(island, [&](NodeId relay) { return mesh.status(relay).voter; });
        island.push_back(node(1));
        mesh.cut(FaultKind::partition, island);
        mesh.run_for(apart);
        mesh.heal();
        mesh.run_for(20s - apart);
        EXPECT_TRUE(makes_progress(mesh, 60s));
    }
}

}  // namespace
}  // namespace emberline
