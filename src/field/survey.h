// What a site plan's geometry says about the mesh that it would make.
#pragma once

#include <array>

#include "scenario/roster.h"

namespace emberline {

// Two thousand units in one yard. The survey's time and memory grow with the links.
inline constexpr std::size_t survey_links_max = 2'000'000;

// The search for necks takes time in the square of the nodes.
inline constexpr std::size_t neck_search_nodes_max = 5'000;

// Two nodes through which everything for some others must pass. Like a single one, they cannot carry a peak.
struct Neck {
    std::array<NodeId, 2> nodes{};
    std::size_t behind = 0;
};

struct WeakPoint {
    NodeId node{};
    std::size_t cuts_off = 0;  // the nodes that its loss would part from the largest remaining piece
};

struct Survey {
    double range_m = 0;
    std::vector<Unit> units;                                 // those with a place, sorted by id
    std::vector<std::pair<std::size_t, std::size_t>> links;  // places in `units`
    std::vector<NodeId> unplaced_consoles;

    std::size_t pieces = 0;
    std::vector<NodeId> cut_off;  // outside the largest piece
    // Of the largest piece:
    std::size_t hops_wide = 0;
    std::vector<WeakPoint> weak_points;      // worst first
    std::optional<std::vector<Neck>> necks;  // worst first; nothing if the plan is too large to search
    std::vector<NodeId> rely_on_consoles;    // relays that are cut off once the consoles drive away

    [[nodiscard]] bool connected() const { return pieces == 1; }
    [[nodiscard]] double mean_neighbours() const {
        return 2.0 * static_cast<double>(links.size()) / static_cast<double>(units.size());
    }
};

// Units within `range_m` of each other are linked. Every relay needs a place. Throws InputError.
[[nodiscard]] Survey survey_site(const Roster& site, double range_m);

}  // namespace emberline
