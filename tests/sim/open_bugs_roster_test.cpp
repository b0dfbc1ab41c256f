// The known issues of the roster. Each story states the promise, and is expected to miss it.
#include "sim/simulated_register.h"
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

TEST(OpenBug, TheCostHoldsWhileManyUnitsEnrol) {
    constexpr std::size_t units = 260;
    Scenario scenario = field(grid_of(units), 4);
    add_load(scenario, nodes(1, 4), 2, 0s, 30s);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    for (const NodeId unit : nodes(221, 260)) {
        office.install_new_unit(unit);
    }
    warm_up(mesh);
    const LogIndex before = mesh.status(node(1)).delivered;
    double frames = 0;
    mesh.on_air = [&](const AirRecord&) { ++frames; };
    mesh.run_for(35s);
    const auto entries = static_cast<double>(mesh.status(node(1)).delivered - before);
    ASSERT_GT(entries, 0);
    expect_open_bug([&] { EXPECT_LE(frames / entries / units, 0.6); });  // known issue: cost-enrolment
}

}  // namespace
}  // namespace emberline
