#include "scenario/links.h"

#include <algorithm>
#include <cmath>

#include "scenario/geometry.h"

namespace emberline {
namespace {

Point offset_at(const ScenarioNode& one, const ScenarioNode& other, TrueTime time) {
    const Point here = position_at(one, time);
    const Point there = position_at(other, time);
    return {there.x_m - here.x_m, there.y_m - here.y_m};
}

// The part of a leg in which the pair is within reach. Both move in straight lines during a leg, so the
// square of their distance is a quadratic in time.
std::optional<Spell> within_reach(const ScenarioNode& one, const ScenarioNode& other, Spell leg,
                                  double reach) {
    const Point start = offset_at(one, other, leg.from);
    // Just before the leg's end, since two waypoints of the same time are a jump.
    const TrueTime last = leg.until - Duration{1};
    const Point end = leg.until == forever ? start : offset_at(one, other, last);
    if (start == end) {
        return distance_m({}, start) <= reach ? std::optional{leg} : std::nullopt;
    }
    const Point step{end.x_m - start.x_m, end.y_m - start.y_m};
    const double step_squared = step.x_m * step.x_m + step.y_m * step.y_m;
    const double closest = -(start.x_m * step.x_m + start.y_m * step.y_m) / step_squared;
    const double miss = distance_m({}, {start.x_m + closest * step.x_m, start.y_m + closest * step.y_m});
    if (miss > reach) {
        return std::nullopt;
    }
    const double half = std::sqrt((reach * reach - miss * miss) / step_squared);
    const auto time_of = [&](double part) {
        return part >= 1 ? leg.until
                         : leg.from + from_seconds(std::max(part, 0.0) * to_seconds(last - leg.from));
    };
    const Spell spell{time_of(closest - half), time_of(closest + half)};
    return spell.from < spell.until ? std::optional{spell} : std::nullopt;
}

TrueTime next_turn(const ScenarioNode& node, TrueTime after) {
    const auto next = std::ranges::upper_bound(node.moves, after, {}, &Waypoint::at);
    return next == node.moves.end() ? forever : next->at;
}

std::vector<Spell> spells_in_reach(const Scenario& scenario, const ScenarioNode& one,
                                   const ScenarioNode& other) {
    const double reach = reach_m(scenario, one.id, other.id);
    std::vector<Spell> spells;
    for (TrueTime from{}; from <= scenario.duration;) {
        const Spell leg{from, std::min(next_turn(one, from), next_turn(other, from))};
        if (const auto spell = within_reach(one, other, leg, reach)) {
            if (!spells.empty() && spells.back().until == spell->from) {
                spells.back().until = spell->until;
            } else {
                spells.push_back(*spell);
            }
        }
        from = leg.until;
    }
    return spells;
}

std::vector<LinkSpell> listed_links(const Scenario& scenario, std::span<const ListedLink> listed) {
    std::vector<LinkSpell> links;
    for (const ListedLink& link : listed) {
        if (link.loss < 1) {
            links.push_back({static_cast<std::uint32_t>(scenario.index_of(link.from)),
                             static_cast<std::uint32_t>(scenario.index_of(link.to)), Spell{}});
        }
    }
    return links;
}

}  // namespace

std::vector<LinkSpell> link_spells(const Scenario& scenario) {
    if (scenario.radio.links) {
        return listed_links(scenario, *scenario.radio.links);
    }
    std::vector<LinkSpell> links;
    if (scenario.radio.loss_min >= 1) {
        return links;
    }
    for (std::uint32_t one = 0; one < scenario.nodes.size(); ++one) {
        for (std::uint32_t other = 0; other < one; ++other) {
            for (const Spell spell : spells_in_reach(scenario, scenario.nodes[one], scenario.nodes[other])) {
                links.push_back({one, other, spell});
                links.push_back({other, one, spell});
            }
        }
    }
    return links;
}

}  // namespace emberline
