#include "record/connectivity.h"

#include <algorithm>
#include <boost/graph/compressed_sparse_row_graph.hpp>
#include <boost/graph/strong_components.hpp>
#include <map>
#include <set>

#include "radio/script.h"

namespace emberline {
namespace {

// Frames pass only between nodes of one side. A node that cannot both send and hear is on none.
using Sides = std::vector<std::size_t>;
constexpr std::size_t no_side = 0;

void split(Sides& sides, const Scenario& scenario, const Fault& partition) {
    const std::size_t unused = std::ranges::max(sides) + 1;
    std::map<std::size_t, std::size_t> parted_from;
    for (const NodeId id : partition.nodes) {
        std::size_t& side = sides[scenario.index_of(id)];
        if (side != no_side) {
            side = parted_from.try_emplace(side, unused + parted_from.size()).first->second;
        }
    }
}

Sides sides_at(const Scenario& scenario, std::span<const TrueTime> first_boots, TrueTime time) {
    Sides sides;
    for (const TrueTime boot : first_boots) {
        sides.push_back(boot <= time ? no_side + 1 : no_side);
    }
    for (const Fault& fault : scenario.faults) {
        if (!fault.is_active(time) || fault.leaves_connected()) {
            continue;
        }
        if (fault.kind == FaultKind::partition) {
            split(sides, scenario, fault);
            continue;
        }
        for (const NodeId id : fault.nodes) {
            sides[scenario.index_of(id)] = no_side;
        }
    }
    return sides;
}

// A piece is a set in which every node has a path to every other, so one-way links are judged rightly.
std::vector<std::size_t> pieces_at(const Scenario& scenario, std::span<const LinkSpell> links,
                                   const Sides& sides, TrueTime time) {
    std::vector<std::pair<std::size_t, std::size_t>> edges;
    for (const LinkSpell& link : links) {
        const std::size_t side = sides[link.sender];
        if (link.spell.contains(time) && side != no_side && side == sides[link.receiver]) {
            edges.emplace_back(link.sender, link.receiver);
        }
    }
    for (const IpLink& link : scenario.ip_links) {
        const std::size_t dialler = scenario.index_of(link.dialler);
        const std::size_t listener = scenario.index_of(link.listener);
        const auto is_now = [&](const auto& outage) {
            return Spell{outage.first, outage.second}.contains(time);
        };
        if (sides[dialler] != no_side && sides[listener] != no_side &&
            std::ranges::none_of(link.outages, is_now)) {
            edges.insert(edges.end(), {{dialler, listener}, {listener, dialler}});
        }
    }
    const boost::compressed_sparse_row_graph<> graph{boost::edges_are_unsorted_multi_pass, edges.begin(),
                                                     edges.end(), sides.size()};
    std::vector<std::size_t> pieces(sides.size());
    boost::strong_components(
        graph, boost::make_iterator_property_map(pieces.begin(), get(boost::vertex_index, graph)));
    return pieces;
}

// Of equal pieces, the one with the lowest id.
std::size_t largest_piece(const std::vector<std::size_t>& pieces, const Sides& sides) {
    std::vector<std::size_t> sizes(pieces.size());
    for (std::size_t node = 0; node < pieces.size(); ++node) {
        sizes[pieces[node]] += sides[node] == no_side ? 0 : 1;
    }
    return std::ranges::max(pieces, {}, [&](std::size_t piece) { return sizes[piece]; });
}

std::set<TrueTime> times_of_change(const Scenario& scenario, std::span<const LinkSpell> links,
                                   std::span<const TrueTime> first_boots) {
    std::set<TrueTime> times{TrueTime::zero()};
    const auto add = [&](TrueTime time) {
        if (time > TrueTime::zero() && time < scenario.duration) {
            times.insert(time);
        }
    };
    std::ranges::for_each(first_boots, add);
    for (const LinkSpell& link : links) {
        add(link.spell.from);
        add(link.spell.until);
    }
    for (const Fault& fault : scenario.faults) {
        add(fault.at);
        add(fault.until);
    }
    for (const IpLink& link : scenario.ip_links) {
        for (const auto& [start, end] : link.outages) {
            add(start);
            add(end);
        }
    }
    return times;
}

}  // namespace

Connectivity::Connectivity(const Scenario& scenario) : spells_(scenario.nodes.size()) {
    const std::vector<LinkSpell> links = link_spells(scenario);
    const auto at_start =
        std::ranges::count(links, TrueTime::zero(), [](const LinkSpell& link) { return link.spell.from; });
    mean_neighbours_ = static_cast<double>(at_start) / static_cast<double>(node_count());

    std::vector<TrueTime> first_boots;
    first_boots.reserve(node_count());
    for (Station station = 0; station < node_count(); ++station) {
        first_boots.push_back(first_boot_time(scenario, station));
    }
    for (const TrueTime time : times_of_change(scenario, links, first_boots)) {
        const Sides sides = sides_at(scenario, first_boots, time);
        const std::vector<std::size_t> pieces = pieces_at(scenario, links, sides, time);
        const std::size_t largest = largest_piece(pieces, sides);
        for (std::size_t node = 0; node < node_count(); ++node) {
            note(node, time, sides[node] != no_side && pieces[node] == largest);
        }
    }
}

void Connectivity::note(std::size_t node, TrueTime time, bool connected) {
    const bool was_connected = connected_for_good(node) != forever;
    if (connected && !was_connected) {
        spells_[node].push_back({time, forever});
    } else if (was_connected && !connected) {
        spells_[node].back().until = time;
    }
}

TrueTime Connectivity::connected_since(std::size_t node, TrueTime time) const {
    const auto spell = std::ranges::upper_bound(spells_[node], time, {}, &Spell::until);
    return spell != spells_[node].end() && spell->contains(time) ? spell->from : forever;
}

TrueTime Connectivity::connected_for_good(std::size_t node) const {
    const std::vector<Spell>& spells = spells_[node];
    return !spells.empty() && spells.back().until == forever ? spells.back().from : forever;
}

}  // namespace emberline
