// Whatever the clocks do, a live command is never called expired, nor an expired one live.
#include "sim/stories.h"

namespace emberline {
namespace {

constexpr NodeId post = node(1);
constexpr NodeId gate = node(11);
constexpr NodeId early = node(12);

class ClockStory : public testing::TestWithParam<std::uint64_t> {
protected:
    static Scenario seeded() {
        Scenario scenario = field(grid_of(12), 2);
        scenario.seed = GetParam();
        return scenario;
    }

    void send(Duration expiry) {
        mesh.submit(post, {.payload = {++sent}, .expiry = expiry, .targets = {gate}, .expiry_travels = true});
    }

    bool delivers(NodeId reader) {
        return mesh.run_until([&] { return mesh.status(reader).delivered == sent; }, 1min);
    }

    // The simulator holds each reading against the truth.
    Expiry read(NodeId reader, LogIndex index) {
        Freshness freshness;
        mesh.call(reader, [&](Node& at, Instant now) {
            const Entry entry = at.entry(index).value();
            freshness = at.freshness(now, entry);
            mesh.host(reader).agreement().aged(entry, freshness, mesh.now());
        });
        return freshness.expiry;
    }

    void cut_power(const std::vector<NodeId>& nodes, Duration outage) {
        std::ranges::for_each(nodes, [&](NodeId id) { mesh.crash(id); });
        mesh.run_for(outage);
        std::ranges::for_each(nodes, [&](NodeId id) { mesh.boot(id); });
    }

    Mesh mesh{seeded()};
    std::uint8_t sent = 0;
};

INSTANTIATE_TEST_SUITE_P(, ClockStory, testing::Range<std::uint64_t>(1, 9));

TEST_P(ClockStory, AUnitThatWasSwitchedOnEarlyExpiresNoCommand) {
    mesh.run_for(90s);
    std::vector<NodeId> rest = mesh.nodes();
    std::erase(rest, early);
    mesh.cut(FaultKind::partition, {early});
    cut_power(rest, 130s);
    mesh.run_for(1min);
    send(120s);
    ASSERT_TRUE(delivers(gate));
    mesh.heal();
    EXPECT_FALSE(mesh.run_until([&] { return read(gate, 1) != Expiry::live; }, 100s));
    EXPECT_EQ(read(early, 1), Expiry::live);
    mesh.run_for(22s);
    EXPECT_EQ(read(gate, 1), Expiry::expired);
}

TEST_P(ClockStory, AfterAPowerCutAnExpiryIsUnknownUntilItHasSurelyPassed) {
    mesh.run_for(90s);
    send(5min);
    ASSERT_TRUE(delivers(gate));
    cut_power(mesh.nodes(), 2s);
    EXPECT_FALSE(mesh.run_until([&] { return read(gate, 1) != Expiry::unknown; }, 290s));
    mesh.run_for(30s);
    EXPECT_EQ(read(gate, 1), Expiry::expired);
    send(10s);
    ASSERT_TRUE(delivers(gate));
    EXPECT_EQ(read(gate, 2), Expiry::live);
}

TEST_P(ClockStory, WhatAMachineMissedWhileItsClockStoodNeverPassesForYoung) {
    mesh.run_for(90s);
    mesh.act(ActionKind::pause, gate);
    send(5s);
    mesh.run_for(21s);
    mesh.hold_clock(gate, 20s);
    mesh.cut(FaultKind::mute, {gate});  // so that the handshake cannot come first
    mesh.act(ActionKind::resume, gate);
    mesh.run_for(10s);
    mesh.heal();
    ASSERT_TRUE(delivers(gate));
    EXPECT_TRUE(mesh.run_until([&] { return read(gate, 1) == Expiry::expired; }, 15s));
}

TEST_P(ClockStory, AConsoleThatRestartsWithItsNeighboursSendsNothingThatCannotBeDated) {
    mesh.run_for(90s);
    for (int round = 0; round < 10; ++round) {
        cut_power({post, node(2), node(3)}, round * 3s);
        send(1h);
        ASSERT_TRUE(delivers(gate));
        ASSERT_EQ(read(gate, sent), Expiry::live) << round;
    }
}

}  // namespace
}  // namespace emberline
