// A gate's only way to the mesh is through relays that lack what the gate has missed.
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

constexpr NodeId console = node(1);

// A yard of ten, and a line of relays from it to the gate.
class Spur {
public:
    explicit Spur(std::size_t length, std::uint64_t seed = 1)
        : relays(nodes(11, 10 + length)), gate(node(11 + length)), mesh(field_for(length, seed)) {
        warm_up(mesh);
    }

    void send(std::size_t count) {
        const LogIndex goal = mesh.delivered_count(console) + count;
        for (std::size_t number = 0; number < count; ++number) {
            mesh.submit(console, std::string(200, 'x') + std::to_string(goal - number));
            mesh.run_for(60ms);
        }
        ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(console) == goal; }, 60s));
    }

    // The relays die, the gate misses some commands, and the relays come back with empty disks.
    void swap_relays(std::size_t history, std::size_t missed) {
        send(history);
        ASSERT_TRUE(gate_catches_up(120s));
        for (const NodeId relay : relays) {
            mesh.crash(relay);
            mesh.act(ActionKind::wipe_disk, relay);
        }
        mesh.run_for(20s);
        send(missed);
        mesh.run_for(20s);
        for (const NodeId relay : relays) {
            mesh.boot(relay);
        }
    }

    bool gate_catches_up(Duration limit) {
        return mesh.run_until([&] { return mesh.delivered_count(gate) == mesh.delivered_count(console); },
                              limit);
    }

    std::vector<NodeId> relays;
    NodeId gate;
    Mesh mesh;

private:
    static Scenario field_for(std::size_t length, std::uint64_t seed) {
        std::vector<Point> places = yard_of(10);
        for (std::size_t hop = 1; hop <= length + 1; ++hop) {
            places.push_back({0.7 * static_cast<double>(hop), 0});
        }
        Scenario scenario = field(places, 1);
        scenario.seed = seed;
        return scenario;
    }
};

TEST(ErrandStory, AGateDoesNotWaitForNewRelaysToFetchTheHistory) {
    for (const std::size_t length : {1, 3}) {
        Spur spur{length};
        spur.swap_relays(2000, 10);
        EXPECT_TRUE(spur.gate_catches_up(25s * length)) << length;
        EXPECT_LT(spur.mesh.delivered_count(spur.relays.back()), 1500);
        EXPECT_TRUE(makes_progress(spur.mesh, 300s));
    }
}

// A relay that is refilling hardly hears the node behind it, so each costs some seconds.
TEST(ErrandStory, OpenBugThreeNewRelaysInARowHoldAGateUpNoLongerThanOne) {
    bool is_quick = true;
    for (std::uint64_t seed = 1; seed <= 16 && is_quick; ++seed) {
        Spur spur{3, seed};
        spur.swap_relays(2000, 10);
        is_quick = spur.gate_catches_up(25s);
    }
    expect_open_bug([&] { EXPECT_TRUE(is_quick); });
}

TEST(ErrandStory, ARelayThatStartedAtThePresentPassesOnMoreThanItCanCarry) {
    Spur spur{1};
    spur.swap_relays(10, 700);
    spur.mesh.call(spur.relays[0], [](Node& relay, Instant now) { relay.start_at_present(now); });
    EXPECT_TRUE(spur.gate_catches_up(180s));
    EXPECT_EQ(spur.mesh.status(spur.relays[0]).first_index, 711);
}

}  // namespace
}  // namespace emberline
