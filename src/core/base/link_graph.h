// Questions about an undirected graph whose vertices are numbered from 0.
#pragma once

#include <cstddef>
#include <span>
#include <utility>
#include <vector>

namespace emberline {

using GraphEdge = std::pair<std::size_t, std::size_t>;

struct Pieces {
    std::size_t count = 0;
    std::vector<bool> in_largest;  // by vertex
};

struct PieceShape {
    std::size_t diameter = 0;
    // By vertex: how many others its removal would part from the largest remainder of the piece.
    std::vector<std::size_t> cuts_off;
};

// Two vertices whose removal together would part others from the largest remainder, though neither's alone
// would.
struct SeparatingPair {
    GraphEdge vertices;
    std::size_t cuts_off = 0;
};

[[nodiscard]] Pieces find_pieces(std::size_t vertices, std::span<const GraphEdge> edges);
// Of the piece that holds `member`.
[[nodiscard]] PieceShape measure_piece(std::size_t vertices, std::span<const GraphEdge> edges,
                                       std::size_t member);
// Only its `cuts_off`, which is much quicker.
[[nodiscard]] std::vector<std::size_t> count_cut_off(std::size_t vertices, std::span<const GraphEdge> edges,
                                                     std::size_t member);
// Of that piece, worst first. A pair that shares a vertex with a worse one is left out.
[[nodiscard]] std::vector<SeparatingPair> find_separating_pairs(std::size_t vertices,
                                                                std::span<const GraphEdge> edges,
                                                                std::size_t member);

}  // namespace emberline
