// A node's credentials in its bundle, and the part of them that the register has too.
#pragma once

#include <nlohmann/json.hpp>

#include "core/port/credentials.h"
#include "core/port/mesh_keys.h"

namespace emberline {

[[nodiscard]] nlohmann::json policy_to_json(ProofPolicy policy);
[[nodiscard]] ProofPolicy policy_from_json(const nlohmann::json& document);

[[nodiscard]] nlohmann::json incarnation_to_json(Incarnation incarnation);
[[nodiscard]] Incarnation incarnation_from_json(const nlohmann::json& document);
[[nodiscard]] nlohmann::json credentials_to_json(const Credentials& credentials);
[[nodiscard]] Credentials credentials_from_json(const nlohmann::json& document);

}  // namespace emberline
