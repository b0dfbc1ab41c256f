// The README's known issues in which a reader is misled, or told late. Each story states the promise, and is
// expected to miss it.
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

TEST(OpenBug, ACommandThatArrivesLongAfterTheDefaultExpiryIsMarkedExpired) {
    Mesh mesh{field(line_of(5), 1)};
    warm_up(mesh);
    mesh.cut(FaultKind::partition, {node(5)});
    mesh.submit(node(1), Submission{.payload = {'o', 'p', 'e', 'n'}});
    mesh.run_for(10min);
    mesh.heal();
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(5)) == 1; }, 2min));
    mesh.call(node(5), [](Node& gate, Instant now) {
        const Entry entry = gate.entry(1).value();
        expect_open_bug([&] { EXPECT_TRUE(has_expired(entry, gate.freshness(now, entry))); });
    });
}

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
