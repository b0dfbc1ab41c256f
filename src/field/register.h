// A mesh's register holds all that is needed to add nodes later. It never goes on a unit.
#pragma once

#include "bundle/bundle.h"
#include "core/revocation/order_issuer.h"

namespace emberline {

inline constexpr std::string_view register_file = "mesh.json";

struct Register {
    Bundle mesh;  // for no node
    std::map<NodeId, Role> roles;
    std::optional<Authority> authority;  // a mesh of release 1.0.0 has none until it is given one
    OrderHistory history;
};

// Throws InputError if it is missing or damaged.
[[nodiscard]] Register read_register(const std::filesystem::path& folder);
void write_register(const std::filesystem::path& folder, const Register& known);

}  // namespace emberline
