// The known issues of IP links, on smaller fields. Each story states the promise, and is expected to miss it.
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

IpLink link_to_first(NodeId dialler) {
    return {dialler, node(1), {40ms, 40ms}, 20ms, 2000};
}

void expect_too_dear(Scenario scenario, const std::vector<NodeId>& consoles) {
    add_load(scenario, consoles, 1, 0s, 30s);
    const RunReport report = play_safely(scenario, 40s);
    ASSERT_TRUE(report.cost);
    expect_open_bug([&] { EXPECT_LE(report.cost, 0.6); });  // known issue: cost-ip-links
}

TEST(OpenBug, TheCostHoldsOnALineWhoseConsolesAreLinked) {
    constexpr std::size_t size = 250;
    Scenario scenario = field(ribbon_of(size), 1);
    std::vector<NodeId> consoles{node(1)};
    for (std::size_t id = 50; id <= size; id += 50) {
        scenario.nodes[id - 1].role = Role::console;
        scenario.ip_links.push_back(link_to_first(node(id)));
        consoles.push_back(node(id));
    }
    expect_too_dear(scenario, consoles);
}

// The odd ids stand in the west, with all the consoles.
TEST(OpenBug, TheCostHoldsIfALinkedValleyHasNoConsole) {
    constexpr double far_away = 100;
    std::vector<Point> places;
    for (const Point place : grid_of(125)) {
        places.insert(places.end(), {place, {place.x_m + far_away, place.y_m}});
    }
    Scenario scenario = field(places, 1);
    scenario.nodes[120].role = Role::console;
    scenario.ip_links = {link_to_first(node(2))};
    expect_too_dear(scenario, {node(1), node(121)});
}

}  // namespace
}  // namespace emberline
