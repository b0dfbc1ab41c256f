#include "core/service/census/link_map.h"

#include <algorithm>

#include "core/base/link_graph.h"

namespace emberline {

LinkMap map_links(std::span<const SurveyedNode> survey, std::set<NodeId> gone) {
    for (const SurveyedNode& node : survey) {
        if (node.is_console) {
            gone.insert(node.id);
        }
    }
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
    std::map<LinkMap::Link, bool> links;
    for (const SurveyedNode& node : survey) {
        if (gone.contains(node.id)) {
            continue;
        }
        vertex_of(node.id);
        for (const SurveyedLink& link : node.links) {
            if (link.from != node.id && !gone.contains(link.from)) {
                links[std::minmax(node.id, link.from)] |= !link.is_weak;
            }
        }
    }
    std::vector<GraphEdge> edges;
    for (const auto& [link, is_sound] : links) {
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
