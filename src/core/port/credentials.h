// The keys that show who gave a command. None of the secret ones ever travels by air. docs/security.md says
// who holds which.
#pragma once

#include <map>
#include <optional>

#include "core/base/types.h"

namespace emberline {

using SigningKey = std::array<std::uint8_t, 32>;  // Ed25519's secret half
using PublicKey = std::array<std::uint8_t, 32>;
using NodeKey = std::array<std::uint8_t, 16>;  // known to one node and the authority
using PairKey = std::array<std::uint8_t, 16>;  // known to one console and one target

struct Credentials {
    PublicKey authority{};
    NodeKey own{};
    std::map<NodeId, PublicKey> consoles;  // the valid ones, before any order
    std::optional<SigningKey> signing;     // at a console
    std::map<NodeId, PairKey> pair_keys;   // at a console, by target
    bool operator==(const Credentials&) const = default;
};

}  // namespace emberline
