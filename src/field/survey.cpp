#include "field/survey.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "core/base/link_graph.h"
#include "core/base/require.h"
#include "scenario/geometry.h"

namespace emberline {
namespace {

// Squares as wide as the range, so that a unit's neighbours are all in the nine around it.
class Squares {
public:
    explicit Squares(double side_m) : side_m_(side_m) {}

    void add(Point place, std::size_t unit) { units_[square_of(place)].push_back(unit); }

    [[nodiscard]] std::vector<std::size_t> around(Point place) const {
        const auto [column, row] = square_of(place);
        std::vector<std::size_t> found;
        for (const int step : {-1, 0, 1}) {
            const auto end = units_.upper_bound({column + step, row + 1});
            for (auto square = units_.lower_bound({column + step, row - 1}); square != end; ++square) {
                found.insert(found.end(), square->second.begin(), square->second.end());
            }
        }
        return found;
    }

private:
    using Square = std::pair<std::int64_t, std::int64_t>;

    [[nodiscard]] Square square_of(Point place) const {
        return {std::llround(std::floor(place.x_m / side_m_)), std::llround(std::floor(place.y_m / side_m_))};
    }

    double side_m_;
    std::map<Square, std::vector<std::size_t>> units_;
};

std::vector<GraphEdge> links_within(std::span<const Unit> units, double range_m) {
    std::vector<GraphEdge> links;
    Squares earlier{range_m};
    for (std::size_t unit = 0; unit < units.size(); ++unit) {
        const Point place = *units[unit].place;
        for (const std::size_t other : earlier.around(place)) {
            if (distance_m(place, *units[other].place) <= range_m) {
                links.emplace_back(other, unit);
            }
        }
        if (links.size() > survey_links_max) {
            throw InputError(fmt::format(
                "the plan has more than {} links; check the range, and that x_m and y_m are in metres",
                survey_links_max));
        }
        earlier.add(place, unit);
    }
    return links;
}

void take_placed_units(const Roster& site, Survey& survey) {
    if (std::ranges::none_of(site.units, [](const Unit& unit) { return unit.place.has_value(); })) {
        throw InputError(fmt::format(
            "{} places no node: give it columns x_m and y_m, or latitude and longitude", site.path.string()));
    }
    for (const Unit& unit : site.units) {
        if (unit.place) {
            survey.units.push_back(unit);
        } else if (unit.role == Role::console) {
            survey.unplaced_consoles.push_back(unit.id);
        } else {
            site.fail(unit, "is a relay with no place");
        }
    }
}

// The relays of the largest piece that are not in the largest piece of its relays alone.
std::vector<NodeId> relying_on_consoles(const Survey& survey, const Pieces& pieces) {
    std::vector<NodeId> relays;
    std::vector<std::optional<std::size_t>> as_relay(survey.units.size());
    for (std::size_t unit = 0; unit < survey.units.size(); ++unit) {
        if (pieces.in_largest[unit] && survey.units[unit].role == Role::relay) {
            as_relay[unit] = relays.size();
            relays.push_back(survey.units[unit].id);
        }
    }
    std::vector<GraphEdge> links;
    for (const auto& [one, other] : survey.links) {
        if (as_relay[one] && as_relay[other]) {
            links.emplace_back(*as_relay[one], *as_relay[other]);
        }
    }
    const Pieces relay_pieces = find_pieces(relays.size(), links);
    std::vector<NodeId> relying;
    for (std::size_t relay = 0; relay < relays.size(); ++relay) {
        if (!relay_pieces.in_largest[relay]) {
            relying.push_back(relays[relay]);
        }
    }
    return relying;
}

std::vector<Neck> find_necks(const Survey& survey, std::size_t member) {
    std::vector<Neck> necks;
    for (const auto& [pair, behind] : find_separating_pairs(survey.units.size(), survey.links, member)) {
        necks.push_back({{survey.units[pair.first].id, survey.units[pair.second].id}, behind});
    }
    return necks;
}

}  // namespace

Survey survey_site(const Roster& site, double range_m) {
    Survey survey{.range_m = range_m};
    take_placed_units(site, survey);
    survey.links = links_within(survey.units, range_m);

    const Pieces pieces = find_pieces(survey.units.size(), survey.links);
    const auto member = static_cast<std::size_t>(
        std::find(pieces.in_largest.begin(), pieces.in_largest.end(), true) - pieces.in_largest.begin());
    const PieceShape shape = measure_piece(survey.units.size(), survey.links, member);
    survey.pieces = pieces.count;
    survey.hops_wide = shape.diameter;
    for (std::size_t unit = 0; unit < survey.units.size(); ++unit) {
        if (!pieces.in_largest[unit]) {
            survey.cut_off.push_back(survey.units[unit].id);
        } else if (shape.cuts_off[unit] > 0) {
            survey.weak_points.push_back({survey.units[unit].id, shape.cuts_off[unit]});
        }
    }
    std::ranges::stable_sort(survey.weak_points, std::greater{}, &WeakPoint::cuts_off);
    if (survey.units.size() <= neck_search_nodes_max) {
        survey.necks = find_necks(survey, member);
    }
    survey.rely_on_consoles = relying_on_consoles(survey, pieces);
    return survey;
}

}  // namespace emberline
