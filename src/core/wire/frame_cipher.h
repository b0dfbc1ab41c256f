// A frame's clear label, and its encryption. docs/maintainers/wire.md has the layout.
#pragma once

#include <optional>

#include "core/base/history.h"
#include "core/base/lineage.h"
#include "core/port/mesh_keys.h"
#include "core/wire/cipher.h"

namespace emberline {

using Slot = Stamp;                                 // mesh time, in ticks
inline constexpr Slot slot_limit = Slot{1} << 40U;  // three centuries

// Who sent a frame, and when. The boot and slot are its nonce: a boot sends once in a slot at most, and no
// disk is involved. All are authenticated in full, even when the label leaves them out, so a frame
// whose numbers were guessed wrongly, such as a replay, does not open.
struct Origin {
    NodeId node{};
    BootId boot{};
    Slot slot = 0;
    ViewNumber view = 0;
    KeyNumber key = 0;  // only a full label shows it
    // It ends the body of a frame with a full label. Any other shows it only if it is bound, as a mask on the
    // tag, which takes no room.
    std::optional<Badge> badge;
    std::uint16_t history = 0;  // its short name, which only a full label shows
};

// A brief label holds only the node and the view's low bits. A tiny one, for data frames, is one byte: a
// version that no format has, and a hash of the node.
enum class LabelForm : std::uint8_t { brief, full, tiny };

[[nodiscard]] unsigned node_hash(NodeId node);

// A frame in the clear starts as a brief label that names no node, which no sealed frame has.
enum class ClearKind : std::uint8_t { key_answer, key_call, history_call, letter };
inline constexpr unsigned clear_label_bits = 24;
[[nodiscard]] std::uint64_t clear_label(ClearKind kind);

struct Label {
    unsigned version = 0;
    LabelForm form = LabelForm::brief;
    Origin origin;
    std::size_t bytes = 0;
    unsigned node_hash = 0;
};

[[nodiscard]] std::optional<Label> read_label(ByteView frame);
// The view number nearest to `near` that a brief label can mean.
[[nodiscard]] ViewNumber expand_view(ViewNumber low_bits, ViewNumber near);
// What is left of a frame for its body.
[[nodiscard]] std::size_t body_bytes_max(const Origin& origin, LabelForm form);

// Each history has its own, so that nothing of another opens.
[[nodiscard]] MeshKey frame_key(const MeshKey& key, HistoryName history);

class FrameCipher {
public:
    explicit FrameCipher(const MeshKey& key) : cipher_(key) {}

    [[nodiscard]] Bytes seal(const Origin& origin, LabelForm form, ByteView body);
    // The label's origin must be complete by now, but for a badge that masks the tag.
    [[nodiscard]] bool open(ByteView frame, Label& label, Bytes& body);

private:
    Cipher cipher_;
};

}  // namespace emberline
