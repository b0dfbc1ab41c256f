#include "scenario/geometry.h"

#include <gmock/gmock.h>

#include <cmath>

#include "scenario/links.h"
#include "scenario/provisioning.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

Scenario random_field(std::size_t relays, std::size_t consoles, Random& random) {
    Scenario scenario{.duration = 100s, .radio = {.range_m = 300}};
    const auto anywhere = [&] { return Point{1000 * random.fraction(), 1000 * random.fraction()}; };
    for (std::size_t i = 0; i < consoles + relays; ++i) {
        ScenarioNode node{static_cast<NodeId>(i + 1), i < consoles ? Role::console : Role::relay, anywhere()};
        for (TrueTime at{}; i < consoles && at < 80s;
             at += random.chance(0.2) ? 0s : random.between(1s, 30s)) {
            node.moves.push_back({at, anywhere()});
        }
        scenario.nodes.push_back(node);
    }
    return scenario;
}

TEST(Geometry, ANodeWaitsOutTheWarmUpThenDrivesFromWaypointToWaypoint) {
    const ScenarioNode node{.place = {10, 0}, .moves = {{10s, {110, 0}}, {20s, {110, 50}}}};
    EXPECT_EQ(position_at(node, -5s), (Point{10, 0}));
    EXPECT_EQ(position_at(node, 5s), (Point{60, 0}));
    EXPECT_EQ(position_at(node, 15s), (Point{110, 25}));
    EXPECT_EQ(position_at(node, 99s), (Point{110, 50}));
}

TEST(Geometry, ShadowingIsFixedForAPairAndSpreadsByFourDecibels) {
    const Scenario scenario{.seed = 5};
    constexpr int pairs = 20'000;
    double sum = 0;
    double squares = 0;
    for (std::uint16_t other = 2; other < pairs + 2; ++other) {
        const double shadowing = shadowing_db(scenario, NodeId{1}, NodeId{other});
        ASSERT_EQ(shadowing, shadowing_db(scenario, NodeId{other}, NodeId{1}));
        sum += shadowing;
        squares += shadowing * shadowing;
    }
    EXPECT_NEAR(sum / pairs, 0, 0.1);
    EXPECT_NEAR(std::sqrt(squares / pairs), 4, 0.1);
}

TEST(Geometry, ReachEndsWhereThePowerFallsToSixDecibels) {
    const Scenario scenario{.radio = {.model = RadioModel::sinr, .range_m = 500}};
    const double reach = reach_m(scenario, NodeId{3}, NodeId{4});
    EXPECT_NEAR(mean_signal_db(scenario.radio, reach) + shadowing_db(scenario, NodeId{3}, NodeId{4}), 6,
                1e-9);
    EXPECT_NEAR(mean_signal_db(scenario.radio, 50), 41, 1e-9);
}

TEST(Geometry, TheTerrainScalesTheSlopeAndTheSameShadows) {
    const Scenario usual{.radio = {.model = RadioModel::sinr, .range_m = 500}};
    Scenario open = usual;
    open.radio.terrain = {.path_loss_exponent = 2.5, .shadowing_db = 6};
    const double shadowing = shadowing_db(open, NodeId{3}, NodeId{4});
    EXPECT_NEAR(shadowing, 1.5 * shadowing_db(usual, NodeId{3}, NodeId{4}), 1e-9);
    EXPECT_NEAR(mean_signal_db(open.radio, 50), 31, 1e-9);
    EXPECT_NEAR(mean_signal_db(open.radio, reach_m(open, NodeId{3}, NodeId{4})) + shadowing, 6, 1e-9);
}

TEST(Geometry, FadingKeepsItsSpreadAndForgetsItselfSlowly) {
    const Scenario scenario{.radio = {.terrain = {.fading_db = 3, .fading_time = 10s}}};
    constexpr int pairs = 20'000;
    const auto covariance = [&](TrueTime one_time, TrueTime other_time) {
        double sum = 0;
        for (std::uint16_t other = 2; other < pairs + 2; ++other) {
            sum += fading_db(scenario, NodeId{1}, NodeId{other}, one_time) *
                   fading_db(scenario, NodeId{other}, NodeId{1}, other_time);
        }
        return sum / pairs;
    };
    EXPECT_NEAR(covariance(-30s, -30s), 9, 0.3);
    EXPECT_NEAR(covariance(5s, 5s), 9, 0.3);
    EXPECT_NEAR(covariance(9500ms, 10500ms), 9, 0.4);
    EXPECT_NEAR(covariance(5s, 25s), 0, 0.3);
}

TEST(Links, SpellsAgreeWithTheDistanceAtAnyMoment) {
    Random random{Seed{3}};
    for (const RadioModel model : {RadioModel::disc, RadioModel::sinr}) {
        Scenario scenario = random_field(8, 4, random);
        scenario.radio.model = model;
        const std::vector<LinkSpell> links = link_spells(scenario);
        for (int trial = 0; trial < 20'000; ++trial) {
            const TrueTime time = random.between(0s, 100s);
            const std::size_t one = random.below(12);
            const std::size_t other = (one + 1 + random.below(11)) % 12;
            const ScenarioNode& sender = scenario.nodes[one];
            const ScenarioNode& receiver = scenario.nodes[other];
            const bool linked = std::ranges::any_of(links, [&](const LinkSpell& link) {
                return link.sender == one && link.receiver == other && link.spell.contains(time);
            });
            ASSERT_EQ(linked, distance_m(position_at(sender, time), position_at(receiver, time)) <=
                                  reach_m(scenario, sender.id, receiver.id));
        }
    }
}

TEST(Provisioning, NineRelaysFoundALargeMeshWhereverTheyLie) {
    Random random{Seed{1}};
    const std::vector<NodeConfig> configs = provision_run(random_field(50, 12, random));
    ASSERT_EQ(configs[0].founders.size(), 31);
    EXPECT_GT(configs[0].founders.front().node, NodeId{12});
    EXPECT_EQ(provision_run(random_field(50, 12, random)).back().founders, configs[0].founders);
    EXPECT_EQ(configs.back().key, configs[0].key);
}

TEST(Provisioning, EveryNodeFoundsASmallMeshAndEachSeedHasItsOwnKey) {
    Random random{Seed{1}};
    Scenario scenario = random_field(3, 2, random);
    const NodeConfig first = provision_run(scenario)[0];
    EXPECT_EQ(first.founders.size(), 5);
    ++scenario.seed;
    EXPECT_NE(provision_run(scenario)[0].key, first.key);
}

}  // namespace
}  // namespace emberline
