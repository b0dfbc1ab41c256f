#include "core/service/census/link_map.h"

#include <algorithm>

#include "core/base/link_graph.h"

namespace emberline {
namespace {

constexpr int hellos_per_heard_max = 3;

// The better way counts: a unit that has just started has heard too few, and its list may be cut short.
std::map<LinkMap::Link, bool> judge_links(const LinkReports& reports, const std::set<NodeId>& gone) {
    std::map<LinkMap::Link, bool> is_sound;
    for (const auto& [listener, counts] : reports) {
        for (const auto& [sender, heard] : counts.heard) {
            const auto told = reports.find(sender);
            const bool moves = told != reports.end() && told->second.said == 0;
            if (!moves && sender != listener && !gone.contains(sender) && !gone.contains(listener)) {
                is_sound[std::minmax(listener, sender)] |=
                    told == reports.end() || heard * hellos_per_heard_max >= told->second.said;
            }
        }
    }
    return is_sound;
}

}  // namespace

LinkMap map_links(const LinkReports& reports, const std::set<NodeId>& gone) {
    LinkMap map;
    std::vector<NodeId> units;
    std::map<NodeId, std::size_t> vertices;
    const auto vertex_of = [&](NodeId unit) {
        const auto [found, is_new] = vertices.try_emplace(unit, units.size());
        if (is_new) {
            units.push_back(unit);
        }
        return found->second;
    };
    for (const auto& [unit, counts] : reports) {
        if (counts.said > 0 && !gone.contains(unit)) {
            vertex_of(unit);
        }
    }
    std::vector<GraphEdge> edges;
    for (const auto& [link, is_sound] : judge_links(reports, gone)) {
        (is_sound ? map.sound : map.weak).push_back(link);
        if (is_sound) {
            const std::size_t one = vertex_of(link.first);
            edges.emplace_back(one, vertex_of(link.second));
        }
    }
    if (units.empty()) {
        return map;
    }
    const std::vector<bool> in_largest = find_pieces(units.size(), edges).in_largest;
    const auto member = std::find(in_largest.begin(), in_largest.end(), true) - in_largest.begin();
    const std::vector<std::size_t> cuts_off =
        count_cut_off(units.size(), edges, static_cast<std::size_t>(member));
    for (const auto& [unit, vertex] : vertices) {
        if (!in_largest[vertex]) {
            map.apart.push_back(unit);
        } else if (cuts_off[vertex] > 0) {
            map.single_points[unit] = cuts_off[vertex];
        }
    }
    return map;
}

}  // namespace emberline
