// Shapes of field on which other meshes have failed.
#include "scenario/geometry.h"
#include "sim/stories.h"
#include "sim/swarm/draw.h"

namespace emberline {
namespace {

SEEDED_STORY(LayoutStory, AGateBehindASingleRelayIsNotStarved) {
    // The relay hears the whole yard say everything, and the gate hears only the relay.
    std::vector<Point> places = yard_of(20);
    places.push_back({0.8, 0});
    places.push_back({1.6, 0});
    Scenario scenario = field(places, 3);
    add_load(scenario, nodes(1, 3), 3, 0s, 30s);
    figure("everywhere_max_s", play(scenario, 40s).everywhere.max);
}

SEEDED_STORY(LayoutStory, TwoClustersAgreeAcrossOneBridge) {
    Scenario scenario = field(bridge_between(15), 4);
    add_load(scenario, nodes(1, 4), 3, 0s, 30s);
    figure("everywhere_max_s", play(scenario, 40s).everywhere.max);
}

SEEDED_STORY(LayoutStory, AFifthOfTheLinksAreOneWayAndAHilltopHearsFew) {
    Scenario scenario = incident_field();
    list_links(scenario);
    std::vector<ListedLink>& links = *scenario.radio.links;
    const NodeId hilltop = node(50);
    std::size_t heard_by_hilltop = 0;
    Random random{Seed{1}};
    std::erase_if(links, [&](const ListedLink& link) {
        return link.from == hilltop || (link.to == hilltop ? ++heard_by_hilltop > 2 : random.chance(1.0 / 9));
    });
    for (const NodeId listener : nodes(1, 100)) {
        if (listener != hilltop) {
            links.push_back({hilltop, listener, 0.3});
        }
    }
    add_load(scenario, nodes(1, 12), 3, 0s, 30s);
    figure("everywhere_p99_s", play(scenario, 45s).everywhere.p99);
}

SEEDED_STORY(LayoutStory, AStagingYardDoesNotStarveItsRoad) {
    std::vector<Point> places = yard_of(60);
    for (int post = 11; post >= 0; --post) {
        places.push_back({0.82 + post / 4.0, post % 2 * 0.2});
    }
    std::swap(places[0], places[60]);  // a console at the road's end
    Scenario scenario = field(places, 4);
    add_load(scenario, nodes(1, 4), 3, 0s, 30s);
    figure("everywhere_p99_s", play(scenario, 45s).everywhere.p99);
}

SEEDED_STORY(LayoutStory, TwoConsolesOnHillsHoldNobodyUp) {
    std::vector<Point> places = grid_of(144);
    Random random{Seed{1}};
    shuffle(random, places);
    Scenario scenario = field(places, 12);
    list_links(scenario);
    for (const ScenarioNode& high : std::span{scenario.nodes}.first(2)) {
        for (const ScenarioNode& other : std::span{scenario.nodes}.subspan(2)) {
            const double ranges = distance_m(high.place, other.place) / layout_range_m;
            if (ranges > 1 && ranges <= 4) {
                scenario.radio.links->push_back({high.id, other.id, 0.3});
                scenario.radio.links->push_back({other.id, high.id, 0.3});
            }
        }
    }
    add_load(scenario, nodes(1, 12), 5, 0s, 20s);
    figure("everywhere_p99_s", play(scenario, 35s).everywhere.p99);
}

SEEDED_STORY(LayoutStory, ARelayWhoseOneLinkFarSendersDrownKeepsUp) {
    std::vector<Point> places = grid_of(144);
    const Point edge =
        *std::ranges::max_element(places, {}, [](Point place) { return place.x_m + place.y_m; });
    Random random{Seed{1}};
    shuffle(random, places);
    places.push_back({edge.x_m + 0.97, edge.y_m});  // half a decibel to spare
    Scenario scenario = field(places, 12);
    scenario.radio.model = RadioModel::sinr;
    scenario.radio.terrain.shadowing_db = 0;
    add_load(scenario, nodes(1, 12), 5, 0s, 25s);
    figure("everywhere_p99_s", play(scenario, 45s).everywhere.p99);
}

TEST(LayoutStory, SixHundredNodesArePoweredInOneYard) {
    Mesh mesh{field(yard_of(600), 12)};
    warm_up(mesh);
    EXPECT_TRUE(makes_progress(mesh));
}

TEST(LayoutStory, OnlyALargeMeshSendsUnicastsAndEitherOutlivesALostConsoleAndVoter) {
    for (const std::size_t size : {100, 324}) {
        Scenario scenario = field(grid_of(size), 4);
        add_load(scenario, nodes(2, 4), 1, 0s, 40s);
        Mesh mesh{scenario};
        int unicasts = 0;
        mesh.on_air = [&](const AirRecord& record) {
            unicasts += record.purpose == Purpose::unicast ? 1 : 0;
        };
        warm_up(mesh);
        mesh.run_for(20s);
        EXPECT_EQ(unicasts > 0, size > 200);
        mesh.crash(node(1));
        mesh.crash(mesh.status(node(2)).voters.front());
        mesh.run_for(20s);
        EXPECT_TRUE(makes_progress(mesh));
    }
}

TEST(LayoutStory, ALoneConsoleIsAMesh) {
    Mesh mesh{field(line_of(1), 1)};
    warm_up(mesh);
    mesh.submit(node(1), "close gate 7");
    mesh.run_for(5s);
    EXPECT_THAT(mesh.delivered(node(1)), ElementsAre("close gate 7"));
}

}  // namespace
}  // namespace emberline
