// Tells the units of this mesh that have another key that they are not hearing strangers.
// It is sent in the clear, with a tag under the mesh's id, which all of them share and no frame shows.
#pragma once

#include <optional>

#include "core/port/mesh_keys.h"

namespace emberline {

struct KeyCall {
    NodeId node{};
    ViewNumber view = 0;
    KeyNumber key = 0;
    std::uint16_t history = 0;  // its short name
    // Counts the calls of this boot that nothing but silence prompted. 0 in any other.
    std::uint32_t unprompted = 0;
    bool operator==(const KeyCall&) const = default;
};

[[nodiscard]] Bytes write_key_call(MeshId mesh, const KeyCall& call);
// Nothing for another mesh's.
[[nodiscard]] std::optional<KeyCall> read_key_call(MeshId mesh, ByteView frame);

}  // namespace emberline
