// A target reports while it is cut off from the console.
#include "sim/stories.h"

namespace emberline {
namespace {

constexpr NodeId gate = node(25);

struct LostReport {
    LostReport() {
        warm_up(mesh);
        mesh.submit(node(1), {.payload = {1}, .targets = {gate}});
        EXPECT_TRUE(mesh.run_until([&] { return receipt_is(ReceiptState::delivered); }, 2min));
    }

    bool receipt_is(ReceiptState state) {
        bool is = false;
        mesh.call(node(1), [&](Node& console, Instant) {
            is = std::ranges::count(console.commands(1).at(0).progress.receipts, state, &Receipt::state) > 0;
        });
        return is;
    }

    double seconds_from_the_heal_to_the_report() {
        mesh.cut(FaultKind::partition, {gate});
        mesh.call(gate, [](Node& at, Instant now) { EXPECT_TRUE(at.report_outcome(now, 1, Outcome::done)); });
        mesh.run_for(90s);
        mesh.heal();
        return seconds_until(mesh, [&] { return receipt_is(ReceiptState::done); });
    }

    Mesh mesh{field(grid_of(25), 1)};
};

SEEDED_STORY(LostReportStory, AReportThatIsMadeDuringACutReachesTheConsoleSoonAfterTheHeal) {
    LostReport story;
    figure("reported_s", story.seconds_from_the_heal_to_the_report());
}

SEEDED_STORY(LostReportStory, AReportThatTheConsoleHasLongAskedForInVainReachesItSoonAfterTheHeal) {
    LostReport story;
    story.mesh.run_for(9min);
    figure("reported_s", story.seconds_from_the_heal_to_the_report());
}

}  // namespace
}  // namespace emberline
