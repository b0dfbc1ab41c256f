// Tells the units of this mesh that have another history and another key that they are not hearing strangers.
// It is sent in the clear, with a tag under the mesh's id, which all of them share and no frame shows.
#pragma once

#include <optional>

#include "core/port/mesh_keys.h"

namespace emberline {

// All but `prompted_at` are the sender's.
struct HistoryCall {
    NodeId node{};
    AdminNumber own_since = 0;  // from its bundle; a later order that voids its id has revoked it
    ViewNumber view = 0;
    KeyNumber key = 0;
    bool knows_of_split = false;
    // Counts the calls of this boot that nothing but silence prompted. 0 in any other.
    std::uint32_t unprompted = 0;
    Stamp prompted_at = 0;  // the slot in the label that prompted it, so on its hearers' clock
    bool order_works = false;
    bool operator==(const HistoryCall&) const = default;
};

[[nodiscard]] Bytes write_history_call(MeshId mesh, const HistoryCall& call);
// Nothing for another mesh's.
[[nodiscard]] std::optional<HistoryCall> read_history_call(MeshId mesh, ByteView frame);

}  // namespace emberline
