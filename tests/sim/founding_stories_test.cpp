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

// A ribbon is dropped from one end, a dozen units at a time.
constexpr std::size_t wave_units = 12;

Scenario dropped_in_waves(std::size_t count) {
    Scenario scenario = field(ribbon_of(count), 2);
    for (std::size_t place = 0; place < count; ++place) {
        scenario.nodes[place].wave = place / wave_units;
    }
    return scenario;
}

TEST(FoundingStory, ADropWorksFromItsFirstDozenAndItsVotersSpreadAsItGrows) {
    constexpr std::size_t count = 156;
    Scenario scenario = dropped_in_waves(count);
    for (std::size_t landed = wave_units; landed < count; landed += wave_units) {
        add_fault(scenario, FaultKind::crash, nodes(landed + 1, landed + wave_units), -60s, landed * 1s);
    }
    add_load(scenario, nodes(1, 2), 0.5, 0s, 170s);
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.run_for(10s);
    EXPECT_THAT(mesh.running(), testing::SizeIs(wave_units));
    EXPECT_GE(mesh.delivered_count(node(wave_units)), 4);

    const auto voters_of_first_wave = [&] {
        return std::ranges::count_if(mesh.status(node(1)).voters,
                                     [](NodeId id) { return id <= node(wave_units); });
    };
    mesh.run_for(160s);
    EXPECT_TRUE(mesh.run_until([&] { return voters_of_first_wave() <= 2; }, 180s));
    EXPECT_TRUE(makes_progress(mesh, 60s));
}

TEST(FoundingStory, LaterWavesThatAreSwitchedOnApartFoundNothing) {
    Scenario scenario = dropped_in_waves(60);
    scenario.nodes.back().role = Role::console;
    add_fault(scenario, FaultKind::partition, nodes(1, wave_units), -60s, 60s);
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.submit(node(60), "open");
    mesh.submit(node(1), "close");
    mesh.run_for(55s);
    EXPECT_THAT(mesh.delivered(node(wave_units)), ElementsAre("close"));
    EXPECT_THAT(mesh.delivered(node(60)), IsEmpty());
    EXPECT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(60)) == 2; }, 90s));
    EXPECT_THAT(mesh.delivered(node(60)), ElementsAre("close", "open"));
}

}  // namespace
}  // namespace emberline
