#include "core/base/link_graph.h"

#include <algorithm>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/biconnected_components.hpp>
#include <boost/graph/breadth_first_search.hpp>
#include <boost/graph/connected_components.hpp>
#include <set>

namespace emberline {
namespace {

using Graph = boost::adjacency_list<boost::vecS, boost::vecS, boost::undirectedS>;
using Numbers = std::vector<std::size_t>;

// By vertex; 0 for those in other pieces.
Numbers hops_from(const Graph& graph, std::size_t start) {
    Numbers hops(num_vertices(graph));
    std::vector<boost::default_color_type> colours(hops.size());
    const auto record = boost::make_bfs_visitor(boost::record_distances(hops.data(), boost::on_tree_edge{}));
    boost::breadth_first_search(graph, start, boost::visitor(record).color_map(colours.data()));
    return hops;
}

// Exact, without a search from every vertex: each search bounds how far every other vertex can be from
// anything, which rules most of them out. Searches alternate between the likely rim and the likely centre.
std::size_t diameter_of(const Graph& graph, const Numbers& piece) {
    Numbers at_least(num_vertices(graph), 0);
    Numbers at_most(num_vertices(graph));
    for (const std::size_t vertex : piece) {
        at_most[vertex] = piece.size() - degree(vertex, graph);
    }
    std::size_t diameter = 0;
    Numbers open = piece;
    for (bool from_rim = true; !open.empty(); from_rim = !from_rim) {
        const std::size_t start = from_rim ? std::ranges::max(open, {}, [&](auto v) { return at_most[v]; })
                                           : std::ranges::min(open, {}, [&](auto v) { return at_least[v]; });
        const Numbers hops = hops_from(graph, start);
        const std::size_t farthest = std::ranges::max(hops);
        diameter = std::max(diameter, farthest);
        for (const std::size_t vertex : open) {
            at_least[vertex] = std::max({at_least[vertex], hops[vertex], farthest - hops[vertex]});
            at_most[vertex] = std::min(at_most[vertex], farthest + hops[vertex]);
        }
        std::erase_if(open, [&](std::size_t vertex) { return at_most[vertex] <= diameter; });
    }
    return diameter;
}

// In a depth-first tree, losing a vertex sets free each child's subtree that has no link to above it.
Numbers cut_off_counts(const Graph& graph, Numbers piece) {
    const std::size_t size = num_vertices(graph);
    Numbers discovered(size);
    Numbers lowest_reached(size);
    Numbers parent(size);
    Numbers points;
    boost::articulation_points(graph, std::back_inserter(points),
                               boost::discover_time_map(discovered.data())
                                   .lowpoint_map(lowest_reached.data())
                                   .predecessor_map(parent.data()));

    Numbers subtree(size, 1);
    Numbers freed(size);
    Numbers largest_freed(size);
    Numbers cuts_off(size);
    std::ranges::sort(piece, std::greater{}, [&](std::size_t vertex) { return discovered[vertex]; });
    for (const std::size_t vertex : piece) {  // children before parents
        const std::size_t others = piece.size() - 1;
        cuts_off[vertex] = others - std::max(largest_freed[vertex], others - freed[vertex]);
        if (const std::size_t above = parent[vertex]; above != vertex) {
            subtree[above] += subtree[vertex];
            if (lowest_reached[vertex] >= discovered[above]) {
                freed[above] += subtree[vertex];
                largest_freed[above] = std::max(largest_freed[above], subtree[vertex]);
            }
        }
    }
    return cuts_off;
}

Numbers piece_of(const Graph& graph, std::size_t member) {
    const Numbers hops = hops_from(graph, member);
    Numbers piece;
    for (std::size_t vertex = 0; vertex < hops.size(); ++vertex) {
        if (vertex == member || hops[vertex] > 0) {
            piece.push_back(vertex);
        }
    }
    return piece;
}

// The inner vertices of a spanning tree. Without its leaves the tree still holds, so any set that parts the
// piece has one of these, and the denser the graph, the fewer they are.
std::set<std::size_t> tree_parents(const Graph& graph, std::size_t root) {
    Numbers parent(num_vertices(graph), root);
    std::vector<boost::default_color_type> colours(parent.size());
    const auto record =
        boost::make_bfs_visitor(boost::record_predecessors(parent.data(), boost::on_tree_edge{}));
    boost::breadth_first_search(graph, root, boost::visitor(record).color_map(colours.data()));
    return {parent.begin(), parent.end()};
}

Numbers cut_off_counts_without(Graph& graph, Numbers piece, std::size_t lost) {
    const auto [first, last] = adjacent_vertices(lost, graph);
    const Numbers neighbours{first, last};
    clear_vertex(lost, graph);
    std::erase(piece, lost);
    Numbers counts = cut_off_counts(graph, std::move(piece));
    for (const std::size_t neighbour : neighbours) {
        add_edge(lost, neighbour, graph);
    }
    return counts;
}

}  // namespace

Pieces find_pieces(std::size_t vertices, std::span<const GraphEdge> edges) {
    const Graph graph{edges.begin(), edges.end(), vertices};
    Numbers numbers(vertices);
    std::vector<boost::default_color_type> colours(vertices);
    Pieces pieces{.count =
                      boost::connected_components(graph, numbers.data(), boost::color_map(colours.data()))};
    Numbers sizes(pieces.count);
    for (const std::size_t piece : numbers) {
        ++sizes[piece];
    }
    const auto largest = static_cast<std::size_t>(std::ranges::max_element(sizes) - sizes.begin());
    for (const std::size_t piece : numbers) {
        pieces.in_largest.push_back(piece == largest);
    }
    return pieces;
}

PieceShape measure_piece(std::size_t vertices, std::span<const GraphEdge> edges, std::size_t member) {
    const Graph graph{edges.begin(), edges.end(), vertices};
    const Numbers piece = piece_of(graph, member);
    return {diameter_of(graph, piece), cut_off_counts(graph, piece)};
}

std::vector<std::size_t> count_cut_off(std::size_t vertices, std::span<const GraphEdge> edges,
                                       std::size_t member) {
    const Graph graph{edges.begin(), edges.end(), vertices};
    return cut_off_counts(graph, piece_of(graph, member));
}

std::vector<SeparatingPair> find_separating_pairs(std::size_t vertices, std::span<const GraphEdge> edges,
                                                  std::size_t member) {
    Graph graph{edges.begin(), edges.end(), vertices};
    const Numbers piece = piece_of(graph, member);
    const Numbers alone = cut_off_counts(graph, piece);
    std::vector<SeparatingPair> pairs;
    for (const std::size_t one : tree_parents(graph, member)) {
        const Numbers together = alone[one] == 0 ? cut_off_counts_without(graph, piece, one) : Numbers{};
        for (std::size_t other = 0; other < together.size(); ++other) {
            if (together[other] > 0 && alone[other] == 0) {
                pairs.push_back({std::minmax(one, other), together[other]});
            }
        }
    }
    std::ranges::stable_sort(pairs, std::greater{}, &SeparatingPair::cuts_off);
    std::vector<SeparatingPair> worst;
    std::vector<bool> listed(vertices);
    for (const SeparatingPair& pair : pairs) {
        if (const auto [one, other] = pair.vertices; !listed[one] && !listed[other]) {
            listed[one] = listed[other] = true;
            worst.push_back(pair);
        }
    }
    return worst;
}

}  // namespace emberline
