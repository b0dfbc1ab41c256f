// Lacks that neither ranks nor the number of waiting messages show.
#include "sim/stories.h"

namespace emberline {
namespace {

// Each side has one row of the same generation, and lacks the other's. The wiped console's last command left
// before any watermark counted it, so every node has as many messages as it has heard of.
TEST(HiddenLackStory, SidesThatEachLackTheOthersCommandEndTheirView) {
    for (std::uint64_t seed = 1; seed <= 24; ++seed) {
        Scenario scenario = field(yard_of(5), 2);
        scenario.seed = seed;
        Mesh mesh{scenario};
        warm_up(mesh);
        mesh.cut(FaultKind::partition, {node(2), node(3)});
        mesh.submit(node(1), "open gate 1");
        mesh.submit(node(2), "open gate 2");
        mesh.run_for(3s);
        mesh.submit(node(2), "close gate 2");
        for (int step = 0; step < 1000 && mesh.status(node(3)).backlog < 2; ++step) {
            mesh.run_for(1ms);
        }
        for (const NodeId unit : {node(1), node(2), node(4), node(5)}) {
            mesh.crash(unit);
        }
        mesh.act(ActionKind::wipe_disk, node(2));
        for (const NodeId unit : {node(1), node(2), node(4), node(5)}) {
            mesh.boot(unit);
        }
        mesh.run_for(5s);
        mesh.heal();
        EXPECT_TRUE(makes_progress(mesh, 60s, {node(2)})) << "seed " << seed;
    }
}

}  // namespace
}  // namespace emberline
