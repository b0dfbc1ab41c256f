// A founder that misses the founding cannot be told from one with an old disk, until a view names its boot.
#include "sim/stories.h"

namespace emberline {
namespace {

class LateFounder : public testing::Test {
protected:
    void SetUp() override {
        mesh.cut(FaultKind::partition, {late});
        warm_up(mesh);
        ASSERT_TRUE(mesh.status(console).source);
        mesh.heal();
        ASSERT_TRUE(mesh.run_until([&] { return mesh.status(late).view > 0; }, 60s));
        ASSERT_FALSE(mesh.status(late).voter);
    }

    void crash_three_others() {
        for (const NodeId one : {node(2), node(6), node(7)}) {
            mesh.crash(one);
        }
    }

    Mesh mesh{field(yard_of(7), 2)};
    const NodeId console = node(1);
    const NodeId late = node(4);
};

TEST_F(LateFounder, CountsAsRestartedUntilItIsSeated) {
    for (const NodeId one : mesh.nodes()) {
        EXPECT_LE(mesh.status(one).voters_to_spare, 2) << mesh.status(one).summary;
    }
    crash_three_others();
    EXPECT_FALSE(makes_progress(mesh, 2min));
    mesh.boot(node(6));
    mesh.boot(node(7));
    EXPECT_TRUE(makes_progress(mesh, 2min));
}

TEST_F(LateFounder, IsSeatedSoonAndThreeOthersMayThenBeLost) {
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(late).voter; }, 20s));
    crash_three_others();
    EXPECT_TRUE(makes_progress(mesh));
}

}  // namespace
}  // namespace emberline
