// Listeners that the owned slots would leave starving.
#include "scenario/geometry.h"
#include "sim/stories.h"
#include "sim/swarm/draw.h"

namespace emberline {
namespace {

SEEDED_STORY(NeckStory, TheOneRelayThatAFireLeavesOfABandCarriesTheLoadAtOnce) {
    constexpr int rows = 4;
    constexpr int columns = 15;
    constexpr double step = 0.42;
    std::vector<Point> places;
    std::vector<Point> burnt;
    for (int column = -columns / 2; column <= columns / 2; ++column) {
        for (int row = 0; row < rows; ++row) {
            const bool burns = std::abs(column) <= 1 && (column != 0 || row != 1);
            (burns ? burnt : places).push_back({step * column, step * row});
        }
    }
    Random random{Seed{1}};
    shuffle(random, places);
    const std::vector<NodeId> victims = nodes(places.size() + 1, places.size() + burnt.size());
    places.insert(places.end(), burnt.begin(), burnt.end());
    Scenario scenario = field(places, 8);
    add_load(scenario, nodes(1, 8), 12, 0s, 40s);
    add_fault(scenario, FaultKind::crash, victims, 5s);
    figure("everywhere_p99_s", play(scenario, 60s).everywhere.p99);
}

// The other hill keeps the supplier sending in all the claimed slots, so it hears nothing there.
SEEDED_STORY(NeckStory, AHillKeepsUpThoughItsSupplierHasRebootedAndMissedItsClaim) {
    constexpr std::size_t ground = 64;
    std::vector<Point> places = grid_of(ground);
    Random random{Seed{1}};
    shuffle(random, places);
    places.insert(places.end(), {{100, 0}, {200, 0}});
    Scenario scenario = field(places, 4);
    list_links(scenario);
    for (const NodeId hill : nodes(ground + 1, ground + 2)) {
        for (const NodeId below : nodes(1, ground)) {
            scenario.radio.links->push_back({hill, below, 0.3});
            scenario.radio.links->push_back({below, hill, 0.3});
        }
    }
    add_fault(scenario, FaultKind::crash, nodes(1, ground), 0s, 2s);
    add_fault(scenario, FaultKind::mute, {node(ground + 2)}, 0s, 37s);
    add_load(scenario, nodes(1, 4), 18, 35s, 65s);
    figure("everywhere_p99_s", play(scenario, 90s).everywhere.p99);
}

}  // namespace
}  // namespace emberline
