#pragma once

#include <set>

#include "core/port/credentials.h"
#include "core/port/mesh_keys.h"

namespace emberline {

using AuthoritySecret = std::array<std::uint8_t, 32>;

// The root of a mesh's credentials. It stays in the register, off every unit. Every other key derives from
// it, so a bundle can be written again at any time.
struct Authority {
    AuthoritySecret secret{};
    // How often each id has been revoked, if ever.
    std::map<NodeId, std::uint32_t> generations;
    ProofPolicy policy;
    // An old copy of the register counts a generation again, so keys also depend on the salt of the order
    // that last voided the id, and a console's on that of the order that named it.
    std::map<NodeId, AdminSalt> node_salts;
    std::map<NodeId, AdminSalt> console_salts;
    std::map<NodeId, Incarnation> incarnations;  // the latest of each id that has had an enrolment
    std::set<NodeId> grouped;  // the founding ids, whose bundles have group keys; none before disk format 4

    [[nodiscard]] SigningKey signing_key() const;  // for orders
    [[nodiscard]] PublicKey public_key() const;
    // It opens the wraps of mesh keys. A revocation changes those of all generations.
    [[nodiscard]] NodeKey node_key(NodeId id, UnitGeneration generation = 0) const;
    [[nodiscard]] NodeKey group_key(IdGroup group) const;
    // An enrolled relay has one too. Each incarnation has another.
    [[nodiscard]] SigningKey console_key(NodeId id) const;
    bool operator==(const Authority&) const = default;
};

// Gives out the credentials of a mesh that has these nodes.
class CredentialIssuer {
public:
    CredentialIssuer(Authority authority, const std::map<NodeId, Role>& roles);

    [[nodiscard]] Credentials credentials_for(NodeId id) const;

private:
    Authority authority_;
    Credentials shared_;
    std::map<NodeId, NodeKey> node_keys_;
};

}  // namespace emberline
