// What a census of links says about how the fixed units hold together.
#pragma once

#include <set>

#include "core/service/census/hello_tally.h"

namespace emberline {

// By unit. A console says nothing, since it moves.
using LinkReports = std::map<NodeId, HelloCounts>;

struct LinkMap {
    using Link = std::pair<NodeId, NodeId>;

    std::vector<Link> sound;
    std::vector<Link> weak;  // neither end hears a third of the other's hellos
    // By sound links alone:
    std::vector<NodeId> apart;                    // those outside the largest piece
    std::map<NodeId, std::size_t> single_points;  // in it, with how many others their loss would part from it
};

// Leaves out those who are `gone`. A link to one whose answer was lost counts as sound, so that no unit is
// called a single point for want of it.
[[nodiscard]] LinkMap map_links(const LinkReports& reports, const std::set<NodeId>& gone);

struct LinkSurvey {
    bool is_under_way = false;
    std::optional<Duration> age;  // nothing if this console has finished none since it started
    LinkMap map;                  // without the units that are silent now
};

}  // namespace emberline
