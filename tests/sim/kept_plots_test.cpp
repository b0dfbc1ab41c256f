// Plots on which the fault search once failed. They are kept as files, since a seed's plot changes with the
// search.
#include "sim/stories.h"
#include "source_folder.h"

namespace emberline {
namespace {

Scenario kept_plot(const std::string& name) {
    return load_scenario(std::filesystem::path{EMBERLINE_SOURCE_DIR} / "tests/sim/kept_plots" / name);
}

// Console 2 is the only way to three relays. It drives off for 500 commands, and the nearest of them is
// wiped.
TEST(KeptPlot, ASpurBehindOneWeakLinkRefillsALongLog) {
    const Scenario scenario = kept_plot("spur");
    Mesh mesh{scenario};
    mesh.run_for(41s - mesh.now());
    mesh.host(node(8)).disk().damage_entry();
    mesh.run_for(71s - mesh.now());
    mesh.host(node(9)).disk().damage_entry();
    mesh.run_for(scenario.duration - mesh.now());
    EXPECT_TRUE(makes_progress(mesh, 180s, {node(6)}));
}

// Nearly every disk on a line is full for minutes. The one console that could save its commands then sends
// them all through another console.
TEST(KeptPlot, ALongQueueDrainsAlongALossyLine) {
    const Scenario scenario = kept_plot("long-queue");
    Mesh mesh{scenario};
    mesh.run_for(scenario.duration - mesh.now());
    EXPECT_TRUE(makes_progress(mesh, 180s));
}

}  // namespace
}  // namespace emberline
