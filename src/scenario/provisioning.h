// What the nodes of one mesh are told before they first boot.
#pragma once

#include "core/base/random.h"
#include "core/port/config.h"
#include "core/service/proof/authority.h"
#include "scenario/roster.h"

namespace emberline {

// How many founders a mesh with so many relays has, if it has that many nodes. An even number would need as
// many answers as the next odd one, from fewer.
[[nodiscard]] std::size_t founder_count(std::size_t relays);
// The earliest waves of a drop that have nine units together. Only these found the mesh, so it works before
// the rest have landed, and the rest cannot found another.
[[nodiscard]] std::vector<Unit> first_to_land(std::vector<Unit> units);

// Draws up to `count` founders, and their boot ids: relays, topped up with consoles if there
// are too few. Positions play no part.
[[nodiscard]] std::vector<Founder> pick_founders(std::span<const Unit> roster, std::size_t count,
                                                 Random& random);

// Each node's configuration, in the order of scenario.nodes. The key follows from the scenario's seed,
// so that runs replay: it is no secret, and is never for a real mesh.
[[nodiscard]] std::vector<NodeConfig> provision_run(const Scenario& scenario);
// The authority behind those configurations, which is no secret either.
[[nodiscard]] Authority authority_of(const Scenario& scenario);
// Gives each of a mesh's nodes its credentials anew.
void issue_credentials(const Authority& authority, std::span<NodeConfig> configs);

}  // namespace emberline
