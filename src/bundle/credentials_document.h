// A node's credentials in its bundle.
#pragma once

#include <nlohmann/json.hpp>

#include "core/port/credentials.h"

namespace emberline {

[[nodiscard]] nlohmann::json credentials_to_json(const Credentials& credentials);
[[nodiscard]] Credentials credentials_from_json(const nlohmann::json& document);

}  // namespace emberline
