// The known issues of a mesh that has only just begun. Each story states the promise, and is expected to miss
// it.
#include "scenario/provisioning.h"
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

// The nodes take themselves for some of 600, so they wait as long as those would.
Mesh part_of_a_large_mesh(const std::vector<Point>& places) {
    Scenario scenario = field(places, 1);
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

TEST(OpenBug, TheOrderResumesInAMinuteAfterAPowerCutBeforeTheWidthIsMeasured) {
    Mesh mesh = part_of_a_large_mesh(line_of(40));
    warm_up(mesh);
    ASSERT_TRUE(makes_progress(mesh, 2min));
    cut_power(mesh, mesh.nodes());
    const double resumed = resume_time(mesh);
    expect_open_bug([&] { EXPECT_LT(resumed, 60); });
}

TEST(OpenBug, VotersThatRestartInTheWaitForConsolesCostOnlyOneMoreWait) {
    Mesh mesh = part_of_a_large_mesh(yard_of(12));
    warm_up(mesh);
    ASSERT_TRUE(makes_progress(mesh));
    std::vector<NodeId> voters = mesh.status(node(1)).voters;
    std::erase(voters, node(1));
    ASSERT_GE(voters.size(), 8U);
    mesh.crash(voters.back());  // while one is sought, the width stays unmeasured
    cut_power(mesh, mesh.running());
    mesh.run_for(50s);
    voters.resize(4);
    cut_power(mesh, voters);
    const double resumed = resume_time(mesh);
    expect_open_bug([&] { EXPECT_LT(resumed, 150) << "one wait takes two minutes"; });
}

}  // namespace
}  // namespace emberline
