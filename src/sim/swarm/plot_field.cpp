#include "sim/swarm/plot_field.h"

#include <numbers>

#include "record/connectivity.h"
#include "scenario/geometry.h"
#include "sim/layouts.h"
#include "sim/swarm/draw.h"

namespace emberline {
namespace {

// Larger fields are all grids: as a line or a yard they would test the channel's limits, not the faults.
constexpr std::size_t odd_layout_nodes_max = 30;
constexpr std::size_t line_nodes_max = 10;
constexpr std::size_t large_field_consoles = 12;
constexpr std::size_t small_field_consoles_max = 5;

Point draw_near(Random& random, Point centre, double distance) {
    const double angle = 2 * std::numbers::pi * random.fraction();
    return {centre.x_m + distance * std::cos(angle), centre.y_m + distance * std::sin(angle)};
}

// Each node lands well within reach of an earlier one, whatever their shadowing.
void scatter(Random& random, Scenario& field) {
    for (std::size_t node = 1; node < field.nodes.size(); ++node) {
        const ScenarioNode& anchor = field.nodes[random.below(node)];
        const double reach = reach_m(field, anchor.id, field.nodes[node].id);
        field.nodes[node].place = draw_near(random, anchor.place, reach * draw_scale(random, 0.4, 0.8));
    }
}

// The links that there were stay, so the field stays connected both ways.
void add_one_way_links(Random& random, Scenario& field) {
    list_links(field);
    for (const ScenarioNode& from : field.nodes) {
        const ScenarioNode& to = draw_one(random, field.nodes);
        if (from.id < to.id && distance_m(from.place, to.place) > field.radio.range_m) {
            const bool upward = random.chance(0.5);
            field.radio.links->push_back(
                {upward ? from.id : to.id, upward ? to.id : from.id, field.radio.loss_min});
        }
    }
}

void draw_loss(Random& random, RadioSpec& radio) {
    constexpr std::array<std::pair<double, double>, 4> losses{{{0, 0}, {0.1, 0.1}, {0.3, 0.3}, {0.1, 0.4}}};
    std::tie(radio.loss_min, radio.loss_max) = draw_one(random, losses);
    if (random.chance(0.2)) {
        radio.burst = draw_span(random, std::chrono::milliseconds{20}, std::chrono::milliseconds{500});
    }
}

// Out, perhaps beyond everyone's range, and home again.
void draw_journeys(Random& random, Scenario& field) {
    for (ScenarioNode& node : field.nodes) {
        if (node.role == Role::console && random.chance(0.25)) {
            const TrueTime turns = random.between(field.duration / 4, field.duration * 3 / 4);
            const Point goal = draw_near(random, node.place, layout_range_m * draw_scale(random, 0.5, 4));
            node.moves = {{turns, goal}, {field.duration, node.place}};
        }
    }
}

std::vector<Point> places_of(std::string_view layout, std::size_t nodes) {
    if (layout == "line") {
        return line_of(std::min(nodes, line_nodes_max));
    }
    if (layout == "ribbon" || layout == "band") {
        return ribbon_of(nodes, layout == "band" ? 2 : 3);
    }
    if (layout == "bridge") {
        return bridge_between(std::max<std::size_t>(nodes / 2, 1));
    }
    return layout == "yard" ? yard_of(nodes) : grid_of(nodes);
}

}  // namespace

bool holds_together_without(Scenario scenario, std::vector<NodeId> gone) {
    using namespace std::chrono_literals;
    std::ranges::sort(gone);
    scenario.faults = {{0s, forever, FaultKind::crash, gone}};
    scenario.duration += 1s;
    scenario.radio.links.reset();  // they add only one-way links to those within range
    const Connectivity connectivity{scenario};
    bool has_console = false;
    for (std::size_t place = 0; place < scenario.nodes.size(); ++place) {
        if (std::ranges::binary_search(gone, scenario.nodes[place].id)) {
            continue;
        }
        has_console = has_console || scenario.nodes[place].role == Role::console;
        if (connectivity.connected_for_good(place) == forever) {
            return false;
        }
    }
    return has_console;
}

Plot draw_field(Random& random, std::size_t nodes, std::string_view layout, Duration duration) {
    constexpr std::array<std::string_view, 7> layouts{"grid",    "line", "yard",   "bridge",
                                                      "scatter", "sinr", "one-way"};
    const bool large = layout.empty() && nodes > odd_layout_nodes_max;
    Plot plot{.layout = std::string{layout}};
    if (layout.empty()) {
        plot.layout = large ? layouts[0] : draw_one(random, layouts);
    }
    std::vector<Point> places = places_of(plot.layout, nodes);
    shuffle(random, places);
    const std::size_t consoles =
        large ? large_field_consoles
              : draw_count(random, 1, std::min(places.size(), small_field_consoles_max));

    Scenario& field = plot.scenario = field_of(places, consoles);
    field.seed = random.next();
    field.duration = duration;
    draw_loss(random, field.radio);
    field.radio.model = plot.layout == "sinr" ? RadioModel::sinr : RadioModel::disc;
    if (plot.layout == "scatter" || plot.layout == "sinr" || plot.layout == "one-way") {
        scatter(random, field);
    }
    if (plot.layout == "one-way") {
        add_one_way_links(random, field);
    } else {
        draw_journeys(random, field);
    }
    return plot;
}

}  // namespace emberline
