#include "core/transport/plan/field_model.h"

#include <cmath>
#include <map>
#include <utility>

#include "core/base/link_graph.h"
#include "core/transport/mac/signal.h"

namespace emberline {

namespace {

constexpr float signal_db_max = 50;
constexpr float voter_share = 0.04F;

void add_nodes(std::span<const SurveyedNode> survey, FieldModel& field) {
    std::map<NodeId, FieldModel::Node> nodes;
    const auto consoles = static_cast<float>(std::ranges::count_if(survey, &SurveyedNode::is_console));
    for (const SurveyedNode& node : survey) {
        nodes[node.id] = {.id = node.id,
                          .is_forwarder = node.is_forwarder,
                          .is_console = node.is_console,
                          .share = (node.is_console ? 1 / consoles : 0) + (node.is_voter ? voter_share : 0),
                          .barred = node.barred | node.fixed,
                          .fixed = node.fixed};
        for (const SurveyedLink& link : node.links) {
            nodes.try_emplace(link.from, FieldModel::Node{.id = link.from});
        }
    }
    for (auto& [id, node] : nodes) {
        field.nodes.push_back(std::move(node));
    }
}

void add_links(std::span<const SurveyedNode> survey, FieldModel& field) {
    const auto place_of = [&](NodeId id) {
        return static_cast<int>(std::ranges::lower_bound(field.nodes, id, {}, &FieldModel::Node::id) -
                                field.nodes.begin());
    };
    struct Readings {
        float sum_db = 0;
        float count = 0;
    };
    std::map<std::pair<int, int>, Readings> pairs;
    for (const SurveyedNode& node : survey) {
        for (const SurveyedLink& link : node.links) {
            if (link.from != node.id) {
                Readings& readings = pairs[std::minmax(place_of(node.id), place_of(link.from))];
                readings.sum_db += std::min(link.signal_db, signal_db_max);
                readings.count += 1;
            }
        }
    }
    for (const auto& [ends, readings] : pairs) {
        const float gain = power_of(readings.sum_db / readings.count);
        const auto first = static_cast<int>(field.links.size());
        field.links.push_back({ends.first, ends.second, gain, usual_delivery, first + 1});
        field.links.push_back({ends.second, ends.first, gain, usual_delivery, first});
    }
    for (int index = 0; const FieldModel::Link& link : field.links) {
        field.nodes[link.from].paths.push_back({link.to, link.gain, index});
        field.nodes[link.to].links_in.push_back(index++);
    }
    for (FieldModel::Node& node : field.nodes) {
        std::ranges::stable_sort(node.links_in, std::greater{},
                                 [&](int link) { return field.links[link].gain; });
    }
}

void serve_largest_piece(FieldModel& field) {
    std::vector<GraphEdge> readable;
    for (const FieldModel::Link& link : field.links) {
        if (link.gain >= FieldModel::capture) {
            readable.emplace_back(link.from, link.to);
        }
    }
    const std::vector<bool> in_largest = find_pieces(field.nodes.size(), readable).in_largest;
    for (int node = 0; node < field.size(); ++node) {
        field.nodes[node].is_served = in_largest[node];
    }
}

// Nothing that starts at a node which is not served can be planned for.
void share_among_served(FieldModel& field) {
    float total = 0;
    for (const FieldModel::Node& node : field.nodes) {
        total += node.is_served ? node.share : 0;
    }
    for (FieldModel::Node& node : field.nodes) {
        node.share = node.is_served && total > 0 ? node.share / total : 0;
    }
    if (total == 0) {
        std::ranges::find_if(field.nodes, &FieldModel::Node::is_served)->share = 1;
    }
}

}  // namespace

FieldModel model_field(std::span<const SurveyedNode> survey) {
    FieldModel field;
    add_nodes(survey, field);
    if (field.nodes.empty()) {
        return field;
    }
    add_links(survey, field);
    serve_largest_piece(field);
    share_among_served(field);
    return field;
}

}  // namespace emberline
