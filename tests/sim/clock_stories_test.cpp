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

std::vector<Point> spread(int seed) { auto p = grid_of(36); if (seed % 4 < 2) { std::swap(p[1], p[35]); std::swap(p[2], p[5]); } if (seed % 3 == 0) for (auto& q : p) { q.x_m *= 1.2; q.y_m *= 1.2; } return p; }
TEST(Probe, Blackout) {
  int bad_seeds = 0;
  for (int seed = atoi(getenv("A")); seed < atoi(getenv("B")); ++seed) {
    Scenario scenario = field(spread(seed), 3);
    scenario.seed = seed;
    Random random{Seed{static_cast<std::uint64_t>(seed)}};
    Mesh mesh{scenario};
    warm_up(mesh);
    std::vector<NodeId> apart;
    if (seed % 2) for (int k = 0; k < 4; ++k) { NodeId id = node(4 + random.next() % 33); if (mesh.host(id).is_up()) mesh.crash(id); }
    for (int k = 0; k < 20; ++k) { mesh.submit(node(1 + k % 3), "x" + std::to_string(k)); mesh.run_for(500ms); }
    const auto share = 3 + random.next() % 15;
    for (NodeId id : mesh.nodes()) if (id > node(3) && random.next() % 36 < 12 + share * 0) apart.push_back(id);
    mesh.cut(FaultKind::partition, apart);
    mesh.run_for(random.between(1s, 8s));
    for (NodeId id : mesh.running()) mesh.crash(id);
    mesh.run_for(3s);
    for (NodeId id : apart) mesh.boot(id);
 mesh.run_for(1s);
 for (NodeId id : mesh.nodes()) { if (!mesh.host(id).is_up()) mesh.boot(id); mesh.run_for(random.between(0ms, 40ms)); }
    const auto heal = mesh.now() + random.between(15s, 25s);
    std::map<NodeId, LogIndex> seen;
    std::map<std::string, int> bad;
    double first = 0, last = 0;
    bool healed = false; double resumed = 0;
    for (int tick = 0; tick < 420; ++tick) {
        if (!healed && mesh.now() >= heal) { mesh.heal(); healed = true; }
        if (tick % 4 == 0) mesh.submit(node(1 + tick / 4 % 3), {.payload = {1, (std::uint8_t)(tick/4)}, .expiry = 1h, .targets = {node(20)}, .expiry_travels = true});
        mesh.run_for(100ms);
        if (resumed == 0 && mesh.status(node(20)).delivered > 22) resumed = to_seconds(mesh.now() - heal);
        for (NodeId id : mesh.nodes()) mesh.call(id, [&](Node& at, Instant now) {
            if (!at.is_caught_up()) return;
            const LogIndex tip = at.status(now).delivered;
            for (LogIndex& index = seen[id]; index < tip; ++index) {
                const Entry entry = at.entry(index + 1).value();
                if (at.freshness(now, entry).expiry == Expiry::unknown) {
                    ++bad[std::to_string((int)entry.console)];
                    last = to_seconds(mesh.now() - heal); if (first == 0) first = last;
                    if (getenv("V")) std::cerr << "unknown " << last << " node " << (int)id << " index " << entry.index << " console " << (int)entry.console << " stamp " << entry.stamp << "\n";
                    break;
                }
            }
        });
    }
    std::cerr << "R " << seed << " " << resumed << "\n";
    if (!bad.empty()) { ++bad_seeds; std::cerr << "seed " << seed << " from " << first << " to " << last; for (auto& [k, v] : bad) std::cerr << " c" << k << ":" << v; std::cerr << "\n"; }
  }
  std::cerr << "bad " << bad_seeds << "\n";
}

}  // namespace
}  // namespace emberline
