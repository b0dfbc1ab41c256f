#include "core/time/clock_bridges.h"

#include <gtest/gtest.h>

#include "core/ip/clock_gauge.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr ClockName west{1};
constexpr ClockName server{2};
constexpr ClockName east{3};
constexpr Stamp now = 1'000'000;
constexpr Stamp minute = 1min / stamp_tick;

class Bridges : public testing::Test {
protected:
    Lag lag_of(ClockName own, ClockName other, Stamp mesh_time = now) {
        ClockBridges::Lags known{{own, {}}};
        while (bridges.cross(mesh_time, known)) {
        }
        return known.at(other);
    }

    GossipStore gossip;
    ClockBridges bridges{gossip};
};

TEST_F(Bridges, InARowTheyAddUpEitherWayAndWidenWithAge) {
    bridges.offer(now, NodeId{9}, NodeId{1}, {server, west, now, {100, 110}});
    bridges.offer(now, NodeId{9}, NodeId{2}, {server, east, now, {500, 540}});
    const Lag lag = lag_of(west, east);
    EXPECT_LE(lag.least, 390);
    EXPECT_GE(lag.most, 440);
    EXPECT_LT(lag.width(), 50 + 8 * clock_margin);
    EXPECT_EQ(lag_of(east, west).middle(), -lag.middle());
    EXPECT_GE(lag_of(west, east, now + 30 * minute).most - lag.most, 2 * 30 * minute / 10'000);
}

TEST_F(Bridges, OnlyNewsIsFlooded) {
    const auto floods = [&](Stamp at, ClockName far, Lag lag) {
        const std::uint64_t before = gossip.digest();
        bridges.offer(at, NodeId{9}, NodeId{1}, {server, far, at, lag});
        return gossip.digest() != before;
    };
    EXPECT_TRUE(floods(now, west, {-200, 200}));
    EXPECT_TRUE(floods(now + 1, west, {-10, 10}));
    EXPECT_FALSE(floods(now + minute, west, {-14, 13}));
    EXPECT_TRUE(floods(now + 2 * minute, west, {10, 30}));
    EXPECT_TRUE(floods(now + 3 * minute, east, {10, 30}));
    EXPECT_TRUE(floods(now + 24 * minute, east, {10, 30}));
    bridges.retire(now + 85 * minute);
    EXPECT_TRUE(bridges.empty());
    EXPECT_EQ(gossip.digest(), 0);
}

TEST_F(Bridges, AStarWithinOneNameAddsOnlyItsTwoWidestLinks) {
    for (std::uint16_t peer = 1; peer <= 5; ++peer) {
        bridges.offer(now, NodeId{9}, NodeId{peer}, {west, west, now, {-100 * peer, 0}});
    }
    EXPECT_GE(bridges.slack(now), 900);
    EXPECT_LT(bridges.slack(now), 950);
}

TEST_F(Bridges, NoMoreThan256AreKept) {
    for (std::uint16_t peer = 1; peer <= 300; ++peer) {
        bridges.offer(now, NodeId{900}, NodeId{peer}, {server, ClockName{peer}, now, {}});
    }
    EXPECT_EQ(gossip.notices().size(), 256);
}

TEST(ClockGauge, BoundsTheTrueLagWhateverTheDelays) {
    constexpr Stamp lag = 37;
    for (const auto& [there, back] : {std::pair<Stamp, Stamp>{1, 70}, {70, 1}, {5, 5}}) {
        ip::ClockGauge near;
        ip::ClockGauge far;
        Instant at;
        for (Stamp time = now; time < now + 600; time += 200, at += 200 * stamp_tick) {
            far.hear(at, time + there - lag, east,
                     {.time = time, .report = ip::Report{.clock = west, .lead = near.lead()}});
            near.hear(at, time + there + back, west,
                      {.time = time + there - lag, .report = ip::Report{.clock = east, .lead = far.lead()}});
        }
        const Lag measured = near.bridge(at).value().lag;
        EXPECT_LE(measured.least, lag);
        EXPECT_GE(measured.most, lag);
        EXPECT_LE(measured.width(), there + back + 4);
    }
}

}  // namespace
}  // namespace emberline
