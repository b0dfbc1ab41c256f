#include "sim/layouts.h"

#include <cmath>

#include "scenario/geometry.h"

namespace emberline {
namespace {

constexpr double standard_loss = 0.3;
constexpr double hop = 0.8;         // one is in range with room to spare, and two are not
constexpr double yard_width = 0.1;  // small enough that all of a yard is in range of a node a hop away
constexpr double grid_step = 0.47;  // two steps are in range, and a knight's move is not

std::vector<Point> square_of(std::size_t count, double step, Point corner) {
    const auto width = static_cast<std::size_t>(std::ceil(std::sqrt(count)));
    std::vector<Point> places;
    for (std::size_t node = 0; node < count; ++node) {
        const std::size_t row = node / width;
        places.push_back({corner.x_m + step * static_cast<double>(node % width),
                          corner.y_m + step * static_cast<double>(row)});
    }
    return places;
}

}  // namespace

Scenario field_of(const std::vector<Point>& places, std::size_t consoles) {
    Scenario field{
        .warmup = Duration::zero(),
        .radio = {.range_m = layout_range_m, .loss_min = standard_loss, .loss_max = standard_loss}};
    for (const Point place : places) {
        field.nodes.push_back({.id = static_cast<NodeId>(field.nodes.size() + 1),
                               .role = field.nodes.size() < consoles ? Role::console : Role::relay,
                               .place = {place.x_m * layout_range_m, place.y_m * layout_range_m}});
    }
    return field;
}

std::vector<Point> line_of(std::size_t count) {
    std::vector<Point> places(count);
    for (std::size_t node = 0; node < count; ++node) {
        places[node].x_m = hop * static_cast<double>(node);
    }
    return places;
}

std::vector<Point> yard_of(std::size_t count, Point centre) {
    const Point corner{centre.x_m - yard_width / 2, centre.y_m - yard_width / 2};
    return square_of(count, yard_width / std::sqrt(count), corner);
}

std::vector<Point> grid_of(std::size_t count) {
    return square_of(count, grid_step, {});
}

std::vector<Point> ribbon_of(std::size_t count, std::size_t abreast) {
    std::vector<Point> places;
    for (std::size_t node = 0; node < count; ++node) {
        const std::size_t rank = node / abreast;
        places.push_back({hop * static_cast<double>(rank), yard_width * static_cast<double>(node % abreast)});
    }
    return places;
}

std::vector<Point> bridge_between(std::size_t side) {
    std::vector<Point> places;
    const std::vector<Point> west = yard_of(side, {-hop, 0});
    const std::vector<Point> east = yard_of(side, {hop, 0});
    // In turns, so that each yard has some of the consoles.
    for (std::size_t node = 0; node < side; ++node) {
        places.push_back(west[node]);
        places.push_back(east[node]);
    }
    places.push_back({0, 0});
    return places;
}

void list_links(Scenario& field) {
    std::vector<ListedLink> links;
    for (const ScenarioNode& from : field.nodes) {
        for (const ScenarioNode& to : field.nodes) {
            if (from.id != to.id && distance_m(from.place, to.place) <= field.radio.range_m) {
                links.push_back({from.id, to.id, field.radio.loss_max});
            }
        }
    }
    field.radio.links = std::move(links);
}

}  // namespace emberline
