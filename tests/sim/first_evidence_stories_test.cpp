#include "sim/stories.h"

namespace emberline {
namespace {

TEST(FirstEvidenceStory, ANodeHasItOnceItHasCaughtUpThoughEntriesKeepComing) {
    const NodeId unit = node(2);
    Scenario scenario = field(yard_of(12), 2);
    scenario.faults.push_back({.at = 0s, .kind = FaultKind::slow_disk, .nodes = {unit}, .sync_time = 300ms});
    Mesh mesh{scenario};
    warm_up(mesh);
    const auto lacks_it = [&] {
        const auto status = mesh.status(unit);
        return status.caught_up && !status.evidence_age;
    };
    for (int sent = 1; sent <= 600; ++sent) {
        mesh.submit(node(1), std::to_string(sent) + std::string(100, '.'));
        if (sent % 300 == 100) {
            mesh.crash(unit);
            mesh.act(ActionKind::wipe_disk, unit);
            mesh.boot(unit);
        }
        ASSERT_FALSE(mesh.run_until(lacks_it, 100ms)) << sent;
    }
}

}  // namespace
}  // namespace emberline
