// AES key wrap (RFC 3394). The wrapping key derives from the node's own and the mesh key's number, so that a
// recorded wrap of an old key cannot pass for a newer one.
#pragma once

#include "core/port/credentials.h"
#include "core/port/mesh_keys.h"

namespace emberline {

// It tells apart two histories' keys of one number, and gives neither away.
using KeyName = std::array<std::uint8_t, 8>;
[[nodiscard]] KeyName name_of_key(const MeshKey& key);
// As a history's record has it.
[[nodiscard]] std::uint32_t short_name_of_key(const MeshKey& key);

[[nodiscard]] KeyWrap wrap_key(const NodeKey& holder, KeyNumber number, const MeshKey& key);
// Nothing if it was made for another holder or number.
[[nodiscard]] std::optional<MeshKey> unwrap_key(const NodeKey& holder, KeyNumber number, const KeyWrap& wrap);

}  // namespace emberline
