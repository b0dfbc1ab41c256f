#pragma once

#include "core/service/proof/authority.h"
#include "scenario/scenario.h"

namespace emberline {

// The signed records of scenario.rezonings[last] and all before it, since each follows the one before.
[[nodiscard]] std::vector<Bytes> sign_rezonings(const Scenario& scenario, std::size_t last,
                                                const Authority& authority);
// The nodes that are in the zone at any time; rising.
[[nodiscard]] std::vector<NodeId> ever_in_zone(const Scenario& scenario, std::string_view zone);

}  // namespace emberline
