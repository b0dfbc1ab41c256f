// What a node takes and gives is the same over an IP link as by radio.
#include "sim/simulated_register.h"
#include "sim/stories.h"

namespace emberline {
namespace {

constexpr NodeId console = node(1);
constexpr double far_away = 100;

IpLink link(NodeId dialler, NodeId listener) {
    return {dialler, listener, {40ms, 40ms}, 20ms, 2000};
}

// Yards that do not hear each other. The first node of each dials the last of the one before.
Scenario valleys_in_a_row(const std::vector<std::size_t>& sizes) {
    std::vector<Point> places;
    std::vector<IpLink> links;
    for (const std::size_t size : sizes) {
        const std::size_t before = places.size();
        for (const Point place : yard_of(size)) {
            places.push_back({place.x_m + far_away * static_cast<double>(before), place.y_m});
        }
        if (before > 0) {
            links.push_back(link(node(before + 1), node(before)));
        }
    }
    Scenario scenario = field(places, 1);
    scenario.ip_links = links;
    return scenario;
}

void expect_event_within(Mesh& mesh, NodeId sensor, Duration limit) {
    EventId id{};
    mesh.call(sensor, [&](Node& at, Instant now) { id = at.raise_event(now, "FIRE 91C").value().id; });
    ASSERT_TRUE(mesh.run_until([&] { return !mesh.host(sensor).node().is_event_waiting(id); }, limit));
    mesh.call(console, [&](Node& at, Instant now) {
        EXPECT_THAT(at.events(now), ElementsAre(testing::Field(&UnitEvent::text, "FIRE 91C")));
    });
}

TEST(CarrierStory, AnEventCrossesAnyNumberOfLinks) {
    for (const std::size_t count : {2, 4, 9}) {
        SCOPED_TRACE(count);
        Mesh mesh{valleys_in_a_row(std::vector<std::size_t>(count, 3))};
        warm_up(mesh);
        ASSERT_TRUE(makes_progress(mesh, 90s));
        expect_event_within(mesh, node(3 * count), 25s);
    }
}

TEST(CarrierStory, AnEventFollowsAConsoleThatLeavesTheRadiosRangeAndKeepsItsLink) {
    Scenario scenario = field(yard_of(8), 1);
    scenario.ip_links = {link(console, node(3))};
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.cut(FaultKind::partition, {console});
    expect_event_within(mesh, node(8), 25s);
}

}  // namespace
}  // namespace emberline
