// What the nodes of one mesh are told before they first boot.
#pragma once

#include "core/base/random.h"
#include "core/port/config.h"
#include "scenario/roster.h"

namespace emberline {

// Draws the founders, sorted by id, and their boot ids: voters_max relays, topped up with consoles if
// there are fewer, so in a mesh of up to voters_max nodes every node founds. Positions play no part.
[[nodiscard]] std::vector<Founder> pick_founders(std::span<const Unit> roster, Random& random);

// Each node's configuration, in the order of scenario.nodes. The key follows from the scenario's seed,
// so that runs replay: it is no secret, and is never for a real mesh.
[[nodiscard]] std::vector<NodeConfig> provision_run(const Scenario& scenario);

}  // namespace emberline
