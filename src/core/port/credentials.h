// The keys that show who gave a command. None of the secret ones ever travels by air.
// docs/operators/security.md says who holds which.
#pragma once

#include <map>
#include <optional>

#include "core/base/types.h"

namespace emberline {

using SigningKey = std::array<std::uint8_t, 32>;  // Ed25519's secret half
using PublicKey = std::array<std::uint8_t, 32>;
using NodeKey = std::array<std::uint8_t, 16>;  // known to one node and the authority
using PairKey = std::array<std::uint8_t, 16>;  // known to one console and one target

// The ids that differ only in their lowest `bits`. One wrap serves all founding units among them, so a
// revocation needs few (the complete subtree method of Naor, Naor and Lotspiech).
struct IdGroup {
    static constexpr unsigned bits_max = 16;

    unsigned bits = 1;
    unsigned prefix = 0;

    [[nodiscard]] static IdGroup around(NodeId id, unsigned bits) {
        return {bits, static_cast<unsigned>(id) >> bits};
    }
    auto operator<=>(const IdGroup&) const = default;
};

// The same in all of a mesh's bundles.
struct ProofPolicy {
    bool demands_proof = false;  // of every command, though a long broadcast then takes two frames
    bool added_later = false;    // the mesh ran without an authority first
    bool operator==(const ProofPolicy&) const = default;
};

struct Credentials {
    PublicKey authority{};
    NodeKey own{};
    std::map<NodeId, PublicKey> consoles;  // the valid ones, before any order
    std::optional<SigningKey> signing;     // at a console, and at an enrolled relay
    std::map<NodeId, PairKey> pair_keys;   // at a console, by target
    ProofPolicy policy;
    // At an enrolled unit, those of generation 1 up to its own. A mesh key is wrapped under the holder's,
    // which its spares have too, and the units that it replaced have not.
    std::vector<NodeKey> generation_keys;
    // Those of the groups around a founding id. Whoever has the id's first `own` has these too.
    std::vector<NodeKey> group_keys;

    // As in a bundle from before authorities. Such a bundle opens its data folder, but runs no node.
    [[nodiscard]] bool empty() const { return authority == PublicKey{}; }
    bool operator==(const Credentials&) const = default;
};

// Throws InputError, which gives the remedy, if they are empty.
void require_authority(const Credentials& credentials);

}  // namespace emberline
