// Values drawn from the system's secure generator, and their form in files.
#pragma once

#include <string>
#include <string_view>

#include "core/port/config.h"

namespace emberline {

[[nodiscard]] MeshKey fresh_key();
[[nodiscard]] std::uint64_t fresh_number();  // for mesh ids, boot ids and seeds
[[nodiscard]] std::string fresh_token();

[[nodiscard]] std::string key_to_hex(const MeshKey& key);
// Throws InputError.
[[nodiscard]] MeshKey key_from_hex(std::string_view hex);

}  // namespace emberline
