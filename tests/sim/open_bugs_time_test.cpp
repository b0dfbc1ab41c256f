// The known issues in which a reader is misled, or told late. Each story states the promise, and is
// expected to miss it.
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

TEST(OpenBug, ARelayThatIsCutOffSaysSoWithinTenSeconds) {
    Mesh mesh{field(grid_of(25), 2)};
    warm_up(mesh);
    ASSERT_TRUE(makes_progress(mesh));
    mesh.cut(FaultKind::partition, {node(24), node(25)});
    mesh.run_for(10s);
    expect_open_bug([&] { EXPECT_TRUE(mesh.status(node(25)).pause); });
}

}  // namespace
}  // namespace emberline
