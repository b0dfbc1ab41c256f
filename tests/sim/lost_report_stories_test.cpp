// A target reports while it is cut off from the console.
#include "sim/stories.h"

namespace emberline {
namespace {

constexpr NodeId gate = node(25);

class LostReportStory : public testing::Test {
protected:
    void SetUp() override {
        warm_up(mesh);
        mesh.submit(node(1), {.payload = {1}, .targets = {gate}});
        ASSERT_TRUE(mesh.run_until([&] { return receipt_is(ReceiptState::delivered); }, 2min));
    }

    bool receipt_is(ReceiptState state) {
        bool is = false;
        mesh.call(node(1), [&](Node& console, Instant) {
            is = std::ranges::count(console.commands(1).at(0).progress.receipts, state, &Receipt::state) > 0;
        });
        return is;
    }

    void report_during_a_cut() {
        mesh.cut(FaultKind::partition, {gate});
        mesh.call(gate, [](Node& at, Instant now) { EXPECT_TRUE(at.report_outcome(now, 1, Outcome::done)); });
        mesh.run_for(90s);
        mesh.heal();
    }

    Mesh mesh{field(grid_of(25), 1)};
};

TEST_F(LostReportStory, AReportThatIsMadeDuringACutReachesTheConsoleSoonAfterTheHeal) {
    report_during_a_cut();
    EXPECT_TRUE(mesh.run_until([&] { return receipt_is(ReceiptState::done); }, 30s));
}

TEST_F(LostReportStory, SoDoesOneThatTheConsoleHasLongAskedForInVain) {
    mesh.run_for(9min);
    report_during_a_cut();
    EXPECT_TRUE(mesh.run_until([&] { return receipt_is(ReceiptState::done); }, 30s));
}

}  // namespace
}  // namespace emberline
