// What a census of links says about how the fixed units hold together.
#pragma once

#include <map>
#include <set>
#include <span>

#include "core/wire/survey.h"

namespace emberline {

struct LinkMap {
    using Link = std::pair<NodeId, NodeId>;

    std::vector<Link> sound;
    std::vector<Link> weak;
    // By sound links alone:
    std::vector<NodeId> apart;                    // those outside the largest piece
    std::map<NodeId, std::size_t> single_points;  // in it, with how many others their loss would part from it
};

// Leaves out those who are `gone`, and consoles, since they move.
[[nodiscard]] LinkMap map_links(std::span<const SurveyedNode> survey, std::set<NodeId> gone);

struct LinkSurvey {
    bool is_under_way = false;
    std::optional<Duration> age;  // nothing if this console has finished none since it started
    LinkMap map;                  // without the units that are silent now
};

}  // namespace emberline
