// A scenario's CSV files.
#pragma once

#include "scenario/roster.h"

namespace emberline {

// Three years: far from where microseconds overflow, or a double stops holding them exactly.
inline constexpr double scenario_seconds_max = 1e8;
// The medium and the judge both look at every pair of nodes.
inline constexpr std::size_t scenario_nodes_max = 10'000;

// The id in a cell, which must be that of one of the scenario's nodes.
[[nodiscard]] NodeId known_node(const CsvReader& table, CsvColumn column, const Scenario& scenario);
// Several nodes as one cell.
[[nodiscard]] std::string spaced_ids(std::span<const NodeId> nodes);

// Nodes come first: the other tables name them. With a list of links, they need no positions.
void read_nodes(const std::filesystem::path& path, bool needs_positions, Scenario& scenario);
void read_moves(const std::filesystem::path& path, Scenario& scenario);
void read_links(const std::filesystem::path& path, Scenario& scenario);
void read_commands(const std::filesystem::path& path, Scenario& scenario);

}  // namespace emberline
