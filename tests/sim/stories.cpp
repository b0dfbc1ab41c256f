#include "sim/stories.h"

#include "scenario/geometry.h"
#include "scenario/provisioning.h"
#include "sim/swarm/draw.h"

namespace emberline {

std::vector<NodeId> nodes(std::size_t first, std::size_t last) {
    std::vector<NodeId> ids;
    for (std::size_t id = first; id <= last; ++id) {
        ids.push_back(node(id));
    }
    return ids;
}

Scenario field(const std::vector<Point>& places, std::size_t consoles) {
    Scenario scenario = field_of(places, consoles);
    scenario.seed = story_seed();
    scenario.warmup = 60s;
    return scenario;
}

Scenario incident_field() {
    std::vector<Point> places = grid_of(100);
    Random random{Seed{1}};
    shuffle(random, places);
    return field(places, 12);
}

Scenario two_meshes_field() {
    std::vector<Point> places;
    for (const Point place : grid_of(16)) {
        places.push_back({1.3 * place.x_m, 1.3 * place.y_m});
        places.push_back({1.3 * place.x_m + 0.1, 1.3 * place.y_m + 0.1});
    }
    return field(places, 0);
}

MeshOptions in_two_meshes(const Scenario& scenario) {
    std::array<Scenario, 2> meshes{Scenario{.seed = 1}, Scenario{.seed = 2}};
    for (std::size_t station = 0; station < scenario.nodes.size(); ++station) {
        // Both number their nodes from 1, with node 1 as the console.
        meshes.at(station % 2)
            .nodes.push_back({node(station / 2 + 1), station < 2 ? Role::console : Role::relay});
    }
    MeshOptions options;
    for (std::size_t station = 0; station < scenario.nodes.size(); ++station) {
        options.simulation.configs.push_back(provision_run(meshes.at(station % 2)).at(station / 2));
    }
    return options;
}

void add_load(Scenario& scenario, const std::vector<NodeId>& consoles, double per_second, TrueTime from,
              TrueTime until) {
    std::size_t turn = 0;
    for (TrueTime at = from; at < until; at += from_seconds(1 / per_second)) {
        scenario.commands.push_back({at, consoles[turn++ % consoles.size()], 200});
    }
    std::ranges::stable_sort(scenario.commands, {}, &OfferedCommand::at);
}

void add_fault(Scenario& scenario, FaultKind kind, std::vector<NodeId> victims, TrueTime at, TrueTime until,
               Duration age) {
    std::ranges::sort(victims);
    scenario.faults.push_back({at, until, kind, std::move(victims), age});
    std::ranges::stable_sort(scenario.faults, {}, &Fault::at);
}

std::vector<NodeId> relays_near(const Scenario& scenario, Point place, std::size_t count) {
    std::vector<std::pair<double, NodeId>> relays;
    for (const ScenarioNode& relay : scenario.nodes) {
        if (relay.role == Role::relay) {
            relays.emplace_back(distance_m(place, relay.place), relay.id);
        }
    }
    std::ranges::sort(relays);
    std::vector<NodeId> nearest;
    nearest.reserve(count);
    for (std::size_t rank = 0; rank < count; ++rank) {
        nearest.push_back(relays.at(rank).second);
    }
    return nearest;
}

RunReport play_safely(Scenario scenario, TrueTime end) {
    scenario.duration = end;
    const RecordedRun run = simulate(scenario, {});
    EXPECT_EQ(run.failure, std::nullopt);
    EXPECT_TRUE(run.report.safe) << summary_text(run.report);
    return run.report;
}

RunReport play(Scenario scenario, TrueTime end) {
    RunReport report = play_safely(std::move(scenario), end);
    EXPECT_TRUE(report.complete) << report.first_late;
    EXPECT_GT(report.counts.everywhere, 0);
    return report;
}

double seconds_until(Mesh& mesh, const std::function<bool()>& done) {
    const TrueTime start = mesh.now();
    EXPECT_TRUE(mesh.run_until(done, 10min));
    return to_seconds(mesh.now() - start);
}

void warm_up(Mesh& mesh) {
    mesh.run_for(-mesh.now());
}

testing::AssertionResult makes_progress(Mesh& mesh, Duration limit, const std::set<NodeId>& forgetful) {
    const std::optional<std::string> problem = demand_progress(mesh, mesh.running(), limit, forgetful);
    return problem ? testing::AssertionFailure() << *problem : testing::AssertionSuccess();
}

}  // namespace emberline
