// Voters of a small mesh are replaced and left on, until a change of key silences them.
#include "scenario/streams.h"
#include "sim/simulated_register.h"
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

constexpr NodeId console = node(1);

// The units in the mesh, how many of its last ones are replaced, and the seed.
using Swaps = std::tuple<std::pair<std::size_t, std::size_t>, std::uint64_t>;

class SeatHandover : public testing::TestWithParam<Swaps> {
protected:
    static Scenario yard() {
        Scenario scenario = field(yard_of(std::get<0>(GetParam()).first), 1);
        scenario.seed = std::get<1>(GetParam());
        return scenario;
    }

    [[nodiscard]] MeshOptions with_spares() const {
        MeshOptions options;
        for (std::size_t swap = 0; swap < swaps; ++swap) {
            options.spares.push_back({node(units - swap), yard_of(units).back()});
        }
        return options;
    }

    void replace(std::size_t swap) {
        mesh.host(spare_node(swap)).install(office.enrol(node(units - swap), Role::relay));
        mesh.boot(spare_node(swap));
    }

    const std::size_t units = std::get<0>(GetParam()).first;
    const std::size_t swaps = std::get<0>(GetParam()).second;
    const Scenario scenario = yard();
    Mesh mesh{scenario, with_spares()};
    SimulatedRegister office{scenario, mesh};
};

TEST_P(SeatHandover, TheNewUnitsGetTheSeatsAndKeepThem) {
    warm_up(mesh);
    for (std::size_t swap = 0; swap < swaps; ++swap) {
        replace(swap);
        mesh.run_for(std::get<1>(GetParam()) % 2 == 0 ? 0s : 40s);
    }
    mesh.run_for(120s);
    const ViewNumber view = mesh.status(console).view;
    mesh.run_for(200s);
    EXPECT_EQ(mesh.status(console).view, view);
    EXPECT_EQ(mesh.status(console).voters_to_spare, (units - 1) / 2);
    for (std::size_t swap = 0; swap < swaps; ++swap) {
        EXPECT_TRUE(mesh.status(spare_node(swap)).voter);
        office.learn_of_enrolment(node(units - swap));
    }
    office.sign({.new_key = true});
    ASSERT_TRUE(office.hand_to(console));
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(console).revocation.key > 0; }, 60s));
    mesh.run_for(120s);
    const Mesh::Label close = mesh.submit(console, "close");
    EXPECT_TRUE(mesh.run_until([&] { return mesh.submitted().at(close).accepted_at.has_value(); }, 30s));
}

bool two_seats_of_four_pass_within_two_minutes(std::uint64_t seed) {
    Scenario scenario = field(yard_of(4), 1);
    scenario.seed = seed;
    Mesh mesh{scenario, {.spares = {{node(4), yard_of(4).back()}, {node(3), yard_of(4).back()}}}};
    SimulatedRegister office{scenario, mesh};
    warm_up(mesh);
    for (const std::size_t swap : {0, 1}) {
        mesh.host(spare_node(swap)).install(office.enrol(node(4 - swap), Role::relay));
        mesh.boot(spare_node(swap));
    }
    mesh.run_for(120s);
    const ViewNumber view = mesh.status(console).view;
    mesh.run_for(200s);
    return mesh.status(console).view == view;
}

// The old units can keep their seats view after view. About one mesh in 50 shows it, and any change on the
// air makes that another one.
TEST(OpenBug, TwoSeatsOfFourAlwaysPassWithinTwoMinutes) {
    // known issue: two-swaps
    expect_open_bug([] {
        for (std::uint64_t seed = 1; seed <= 600; ++seed) {
            ASSERT_TRUE(two_seats_of_four_pass_within_two_minutes(seed)) << seed;
        }
    });
}

TEST_P(SeatHandover, TheNewUnitsGetTheSeatsIfTheyFirstStartAfterAPowerCut) {
    warm_up(mesh);
    std::ranges::for_each(mesh.nodes(), [&](NodeId unit) { mesh.crash(unit); });
    std::ranges::for_each(mesh.nodes(), [&](NodeId unit) { mesh.boot(unit); });
    for (std::size_t swap = 0; swap < swaps; ++swap) {
        replace(swap);
    }
    mesh.run_for(180s);
    EXPECT_EQ(mesh.status(console).pause, std::nullopt);
    for (std::size_t swap = 0; swap < swaps; ++swap) {
        EXPECT_TRUE(mesh.status(spare_node(swap)).voter);
    }
}

INSTANTIATE_TEST_SUITE_P(Yards, SeatHandover,
                         testing::Combine(testing::Values(std::pair{3UL, 2UL}, std::pair{4UL, 2UL},
                                                          std::pair{5UL, 3UL}),
                                          testing::Range<std::uint64_t>(1, 5)));

using SeatAfterHandover = SeatHandover;

TEST_P(SeatAfterHandover, ARestartedNewUnitVotesThoughTheOldOneWasHeardLately) {
    warm_up(mesh);
    replace(0);
    mesh.run_for(25s);
    mesh.crash(node(units));
    for (int restarts = 0; restarts < 3; ++restarts) {
        mesh.crash(spare_node(0));
        mesh.boot(spare_node(0));
        mesh.run_for(60s);
        EXPECT_TRUE(mesh.status(spare_node(0)).voter) << restarts;
    }
}

INSTANTIATE_TEST_SUITE_P(Yards, SeatAfterHandover,
                         testing::Combine(testing::Values(std::pair{4UL, 1UL}),
                                          testing::Range<std::uint64_t>(1, 4)));

class SeatDuringRefill : public SeatHandover {
protected:
    void SetUp() override {
        warm_up(mesh);
        for (int count = 0; count < 1500; ++count) {
            mesh.submit(console, {.payload = Bytes(200), .expiry = std::nullopt});
        }
        ASSERT_TRUE(mesh.run_until([&] { return mesh.status(console).delivered >= 1500; }, 600s));
        for (std::size_t swap = 0; swap < swaps; ++swap) {
            replace(swap);
            office.learn_of_enrolment(node(units - swap));
        }
        ASSERT_TRUE(mesh.run_until([&] { return mesh.status(console).delivered >= 1500 + swaps; }, 600s));
    }

    bool accepts() {
        const Mesh::Label close = mesh.submit(console, "close");
        return mesh.run_until([&] { return mesh.submitted().at(close).accepted_at.has_value(); }, 30s);
    }
};

TEST_P(SeatDuringRefill, TheKeyWaitsForIt) {
    office.sign({.new_key = true});
    ASSERT_TRUE(office.hand_to(console));
    mesh.run_for(180s);
    EXPECT_FALSE(mesh.status(console).pause);
    EXPECT_EQ(mesh.status(console).revocation.key, 1U);
    EXPECT_TRUE(accepts());
}

TEST_P(SeatDuringRefill, TheOrderResumesAfterAPowerCut) {
    std::vector<NodeId> all = mesh.nodes();
    for (std::size_t swap = 0; swap < swaps; ++swap) {
        all.push_back(spare_node(swap));
    }
    std::ranges::for_each(all, [&](NodeId unit) { mesh.crash(unit); });
    std::ranges::for_each(all, [&](NodeId unit) { mesh.boot(unit); });
    mesh.run_for(180s);
    EXPECT_TRUE(accepts());
}

INSTANTIATE_TEST_SUITE_P(Yards, SeatDuringRefill,
                         testing::Combine(testing::Values(std::pair{3UL, 2UL}, std::pair{4UL, 2UL},
                                                          std::pair{5UL, 3UL}),
                                          testing::Range<std::uint64_t>(1, 4)));

using SeatOfTwo = SeatHandover;

TEST_P(SeatOfTwo, OpenBugTheSeatPassesToAReplacement) {
    warm_up(mesh);
    replace(0);
    mesh.run_for(300s);
    expect_open_bug([&] { EXPECT_TRUE(mesh.status(spare_node(0)).voter); });  // known issue: swap-in-two
}

INSTANTIATE_TEST_SUITE_P(Yards, SeatOfTwo, testing::Values(Swaps{{2, 1}, 1}));

}  // namespace
}  // namespace emberline
