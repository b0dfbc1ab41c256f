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

TEST(OpenBug, AWatchedTableShowsADeadUnitWithinHalfAMinute) {
    Mesh mesh{field(grid_of(25), 1)};
    warm_up(mesh);
    const auto watch_until = [&](bool is_heard, Duration limit) {
        bool shows_it = false;
        for (const TrueTime end = mesh.now() + limit; !shows_it && mesh.now() < end; mesh.run_for(1s)) {
            mesh.call(node(1), [&](Node& console, Instant now) {
                console.want_census(now, false);
                shows_it = console.unit(now, node(25)).heard == is_heard;
            });
        }
        return shows_it;
    };
    ASSERT_TRUE(watch_until(true, 10min));
    mesh.crash(node(25));
    expect_open_bug([&] { EXPECT_TRUE(watch_until(false, 30s)); });
    EXPECT_TRUE(watch_until(false, 10min));
}

}  // namespace
}  // namespace emberline
