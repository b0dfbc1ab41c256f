// The known issues in which a reader is misled, or told late. Each story states the promise, and is
// expected to miss it.
#include "sim/gate_story.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

TEST(OpenBug, ARelayThatIsCutOffSaysSoWithinTenSeconds) {
    Mesh mesh{field(grid_of(25), 2)};
    warm_up(mesh);
    ASSERT_TRUE(makes_progress(mesh));
    mesh.cut(FaultKind::partition, {node(24), node(25)});
    mesh.run_for(10s);
    expect_open_bug([&] { EXPECT_TRUE(mesh.status(node(25)).pause); });  // known issue: cut-off-late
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
    expect_open_bug([&] { EXPECT_TRUE(watch_until(false, 30s)); });  // known issue: dead-unit-late
    EXPECT_TRUE(watch_until(false, 10min));
}

// It stamps the "close" by its stale clock, before it has heard one frame.
TEST(OpenBug, ACloseAtAMachineWhoseClockHasJustStoodHoldsAgainstAnOlderOpen) {
    Mesh mesh{field(grid_of(12), 2)};
    warm_up(mesh);
    mesh.run_for(20s);
    mesh.act(ActionKind::pause, node(1));
    mesh.run_for(500ms);
    mesh.submit(node(2), to_gate("open", node(12)));
    mesh.run_for(500ms);
    mesh.hold_clock(node(1), 1s);
    mesh.act(ActionKind::resume, node(1));
    Submission close = to_gate("close", node(12));
    close.waited = 3s;  // with no giver, the simulator leaves its span to this test
    close.has_unknown_wait = true;
    const Mesh::Label label = mesh.submit(node(1), close);
    mesh.run_for(30s);
    // known issue: paused-clock-order
    expect_open_bug([&] {
        EXPECT_TRUE(moves_of(mesh, node(12)).back() == "close" ||
                    !answer_to(mesh, label).superseded_by.empty());
    });
}

// The console cannot tell the pause from time in which it was off. The simulator checks the age.
TEST(OpenBug, ACommandsAgeCountsAPauseFromBeforeItsConsoleFirstHeardTheMesh) {
    Mesh mesh{field(grid_of(12), 2)};
    warm_up(mesh);
    mesh.cut(FaultKind::partition, {node(2)});
    mesh.crash(node(2));
    mesh.boot(node(2));
    mesh.run_for(5s);
    mesh.submit(node(2), to_gate("open", node(12)));
    mesh.act(ActionKind::pause, node(2));
    mesh.run_for(60s);
    mesh.hold_clock(node(2), 60s);
    mesh.act(ActionKind::resume, node(2));
    mesh.heal();
    expect_open_bug([&] { EXPECT_NO_THROW(mesh.run_for(30s)); });  // known issue: paused-clock-age
}

}  // namespace
}  // namespace emberline
