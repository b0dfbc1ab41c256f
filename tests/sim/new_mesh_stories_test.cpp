// Power cuts in a mesh that has yet to measure its width.
#include "scenario/provisioning.h"
#include "sim/stories.h"

namespace emberline {
namespace {

// The nodes take themselves for some of 600, so they wait as long as those would.
Mesh part_of_a_large_mesh(const std::vector<Point>& places, std::size_t consoles = 1,
                          std::uint64_t seed = 1) {
    Scenario scenario = field(places, consoles);
    scenario.seed = seed;
    scenario.warmup = 20s;
    MeshOptions options{.simulation = {.configs = provision_run(scenario)}};
    for (NodeConfig& config : options.simulation.configs) {
        config.nodes_at_founding = 600;
    }
    return Mesh{scenario, options};
}

void cut_power(Mesh& mesh, const std::vector<NodeId>& units) {
    std::ranges::for_each(units, [&](NodeId id) { mesh.crash(id); });
    mesh.run_for(5s);
    std::ranges::for_each(units, [&](NodeId id) { mesh.boot(id); });
}

// In seconds, until a new command is everywhere.
double resume_time(Mesh& mesh) {
    const TrueTime from = mesh.now();
    EXPECT_TRUE(makes_progress(mesh, 10min));
    return to_seconds(mesh.now() - from);
}

double resume_time_after_early_cut(const std::vector<Point>& places) {
    Mesh mesh = part_of_a_large_mesh(places);
    warm_up(mesh);
    EXPECT_TRUE(makes_progress(mesh, 2min));
    cut_power(mesh, mesh.nodes());
    return resume_time(mesh);
}

TEST(NewMeshStory, TheOrderResumesInAMinuteAfterAPowerCutBeforeTheWidthIsMeasured) {
    EXPECT_LT(resume_time_after_early_cut(line_of(40)), 60);
}

TEST(NewMeshStory, TheOrderResumesInHalfAMinuteAfterAnEarlyPowerCutOnAFieldOfTheUsualWidth) {
    EXPECT_LT(resume_time_after_early_cut(grid_of(100)), 30);
}

TEST(NewMeshStory, VotersThatRestartInTheWaitForConsolesCostOnlyOneMoreWait) {
    for (std::uint64_t seed = 1; seed <= 4; ++seed) {
        Mesh mesh = part_of_a_large_mesh(yard_of(13), 2, seed);
        warm_up(mesh);
        ASSERT_TRUE(makes_progress(mesh));
        std::vector<NodeId> voters = mesh.status(node(1)).voters;
        std::erase_if(voters, [](NodeId voter) { return voter <= node(2); });
        ASSERT_EQ(voters.size(), voters_max);
        mesh.crash(voters.back());
        mesh.crash(node(2));
        cut_power(mesh, mesh.running());
        mesh.run_for(15s);
        voters.resize(4);
        cut_power(mesh, voters);
        EXPECT_LT(resume_time(mesh), 41) << "one wait takes 25 s; seed " << seed;
    }
}

}  // namespace
}  // namespace emberline
