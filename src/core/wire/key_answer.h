// The one frame that is sent in the clear: the mesh's key, wrapped for neighbours that still use an older
// one.
#pragma once

#include <optional>

#include "core/port/mesh_keys.h"

namespace emberline {

inline constexpr std::size_t key_answer_wraps_max = 4;

struct KeyAnswer {
    KeyNumber number = 0;
    std::map<NodeId, KeyWrap> wraps;  // 1 to key_answer_wraps_max
    ViewNumber view = 0;              // the sender's
    bool operator==(const KeyAnswer&) const = default;
};

[[nodiscard]] Bytes write_key_answer(const KeyAnswer& answer);
[[nodiscard]] std::optional<KeyAnswer> read_key_answer(ByteView frame);

}  // namespace emberline
