#pragma once

#include "core/base/types.h"

namespace emberline {

enum class MessageKind : std::uint8_t {
    plain,      // the body is a command's payload
    addressed,  // the body is targets, a condition and a payload
    control,    // ordering's own, such as a plan; it never reaches the log
    extended,   // the body is a head that names its fields, those fields and a payload
};
inline constexpr MessageKind message_kind_max = MessageKind::extended;

// Stamps fall into epochs, and bodies into fragments, so that a fragment has a short name that every node
// agrees on: its epoch, whether it is long, its source index and its place.
using Epoch = std::int64_t;
inline constexpr Stamp epoch_stamps = 128;
inline constexpr std::size_t short_fragment_bytes = 214;
inline constexpr std::size_t fragment_bytes = 228;

constexpr Epoch epoch_of(Stamp stamp) {
    return stamp / epoch_stamps;
}

constexpr std::size_t fragment_count(std::size_t body_bytes) {
    return (body_bytes + fragment_bytes - 1) / fragment_bytes;
}

constexpr bool has_long_fragments(std::size_t body_bytes) {
    return body_bytes > fragment_count(body_bytes) * short_fragment_bytes;
}

// Something stamped. Stamps rise within a source, and a source index's next source starts in an epoch
// after the cut that dropped the last one, so in a given view the source index and stamp name one message.
struct Message {
    SourceIndex source_index = 0;
    Stamp stamp = 0;
    std::uint16_t place = 0;  // the fragments as long or short that its source stamped earlier in the epoch
    MessageKind kind = MessageKind::plain;
    Bytes body;  // 1 to message_bytes_max
    bool operator==(const Message&) const = default;
};

}  // namespace emberline
