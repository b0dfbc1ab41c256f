// A gate's only way to the mesh is through relays that lack what the gate has missed.
#include "sim/stories.h"

namespace emberline {
namespace {

constexpr NodeId console = node(1);

// A yard of ten, and a line of relays from it to the gate.
class Spur {
public:
    explicit Spur(std::size_t length)
        : relays(nodes(11, 10 + length)), gate(node(11 + length)), mesh(field_for(length)) {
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
        ASSERT_LE(seconds_until_the_gate_catches_up(), 120);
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

    double seconds_until_the_gate_catches_up() {
        return seconds_until(mesh,
                             [&] { return mesh.delivered_count(gate) == mesh.delivered_count(console); });
    }

    std::vector<NodeId> relays;
    NodeId gate;
    Mesh mesh;

private:
    static Scenario field_for(std::size_t length) {
        std::vector<Point> places = yard_of(10);
        for (std::size_t hop = 1; hop <= length + 1; ++hop) {
            places.push_back({0.7 * static_cast<double>(hop), 0});
        }
        return field(places, 1);
    }
};

double seconds_behind_new_relays(std::size_t length) {
    Spur spur{length};
    spur.swap_relays(2000, 10);
    const double took = spur.seconds_until_the_gate_catches_up();
    figure("entries_refilled_by_then", static_cast<double>(spur.mesh.delivered_count(spur.relays.back())));
    EXPECT_TRUE(makes_progress(spur.mesh, 300s));
    return took;
}

SEEDED_STORY(ErrandStory, AGateDoesNotWaitForNewRelaysToFetchTheHistory) {
    figure("behind_one_s", seconds_behind_new_relays(1));
    const double behind_three = seconds_behind_new_relays(3);
    figure("behind_three_s", behind_three);
    // A relay that is refilling hardly hears the node behind it, so each costs some seconds.
    figure("behind_three_as_if_one_s", behind_three);
}

SEEDED_STORY(ErrandStory, ARelayThatStartedAtThePresentPassesOnMoreThanItCanCarry) {
    Spur spur{1};
    spur.swap_relays(10, 700);
    spur.mesh.call(spur.relays[0], [](Node& relay, Instant now) { relay.start_at_present(now); });
    figure("catch_up_s", spur.seconds_until_the_gate_catches_up());
    EXPECT_EQ(spur.mesh.status(spur.relays[0]).first_index, 711);
}

}  // namespace
}  // namespace emberline
