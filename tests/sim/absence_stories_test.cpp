// In a large mesh, neighbours report a console that has gone, and never one that lives.
#include "sim/stories.h"

namespace emberline {
namespace {

constexpr std::size_t consoles = 12;

// The consoles stand between the relays of a grid, or together at a post.
Scenario large_field(bool has_post) {
    const std::vector<Point> relays = grid_of(144);
    std::vector<Point> places;
    for (std::size_t console = 0; console < consoles; ++console) {
        const Point beside = relays.at(has_post ? 52 : 13 + 10 * console);
        places.push_back({beside.x_m + 0.1 + 0.01 * static_cast<double>(console), beside.y_m + 0.2});
    }
    places.insert(places.end(), relays.begin(), relays.end());
    return field(places, consoles);
}

double stall_after_a_death_at(double per_second) {
    Scenario scenario = large_field(false);
    add_load(scenario, nodes(1, consoles), per_second, 0s, 20s);
    add_fault(scenario, FaultKind::crash, {node(5)}, 10s);
    return play(scenario, 30s).stall;
}

SEEDED_STORY(AbsenceStory, ADeadConsoleStallsALargeMeshOnlyBriefly) {
    figure("busy_stall_s", stall_after_a_death_at(10));
    figure("quiet_stall_s", stall_after_a_death_at(3));
}

std::size_t drops_under_load(Scenario scenario) {
    add_load(scenario, nodes(1, consoles), 10, 0s, 25s);
    Mesh mesh{scenario};
    warm_up(mesh);
    std::set<NodeId> dropped;
    while (mesh.now() < 25s) {
        mesh.run_for(500ms);
        for (const NodeId console : nodes(1, consoles)) {
            if (std::ranges::count(mesh.status(node(80)).sources, console) == 0) {
                dropped.insert(console);
            }
        }
    }
    return dropped.size();
}

SEEDED_STORY(AbsenceStory, NoConsoleIsDroppedWhileItDrivesOrStandsAtAPostOnBurstyLinks) {
    for (const bool has_post : {false, true}) {
        Scenario scenario = large_field(has_post);
        scenario.radio.burst = 200ms;
        for (std::size_t console = 0; console < consoles && !has_post; ++console) {
            scenario.nodes[console].moves = {{200s, scenario.nodes[(console + 3) % consoles].place}};
        }
        figure("drops", static_cast<double>(drops_under_load(scenario)));
    }
}

// Each false report floods the mesh twice.
SEEDED_STORY(AbsenceStory, LinksThatFadeForASecondRaiseFewFalseAlarms) {
    Scenario scenario = large_field(false);
    scenario.radio.burst = 1s;
    add_load(scenario, nodes(1, consoles), 3, 0s, 30s);
    Mesh mesh{scenario};
    warm_up(mesh);
    std::set<std::pair<NodeId, std::uint64_t>> denials;
    while (mesh.now() < 30s) {
        mesh.run_for(500ms);
        for (const auto& [key, notice] : mesh.host(node(80)).gossip_store().notices()) {
            if (key.topic == Topic::absence && notice.version % 2 == 1) {
                denials.emplace(key.author, notice.version);
            }
        }
    }
    figure("denied_reports", static_cast<double>(denials.size()));
}

}  // namespace
}  // namespace emberline
