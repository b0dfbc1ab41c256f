// A frame that is sent in the clear: the mesh's key, wrapped for neighbours that still use an older
// one.
#pragma once

#include <optional>

#include "core/base/bits.h"
#include "core/base/sitting.h"
#include "core/port/mesh_keys.h"
#include "core/wire/cipher.h"

namespace emberline {

inline constexpr std::size_t key_answer_wraps_max = 4;

struct OfferedWrap {
    KeyWrap wrap{};
    SittingName sitting{};  // of the sender's history, in the view of the node that it is for
    std::array<std::uint8_t, tag_bytes> tag{};
    bool operator==(const OfferedWrap&) const = default;
};

struct KeyAnswer {
    KeyNumber number = 0;
    std::map<NodeId, OfferedWrap> wraps;  // 1 to key_answer_wraps_max
    ViewNumber view = 0;                  // the sender's
    bool order_works = false;             // likewise
    std::uint16_t history = 0;            // likewise, by its short name
    bool operator==(const KeyAnswer&) const = default;
};

// Its wrap for that node, with a tag over all that the answer tells it. `key` is the one that is wrapped.
[[nodiscard]] OfferedWrap tagged_wrap(const MeshKey& key, const KeyAnswer& answer, NodeId node);

template <typename Io, typename Offered>
void code_offered_wrap(Io& io, Offered& offered);  // as in two_way.h
[[nodiscard]] Bytes write_key_answer(const KeyAnswer& answer);
[[nodiscard]] std::optional<KeyAnswer> read_key_answer(ByteView frame);

}  // namespace emberline
