#pragma once

#include "core/repair/repair.h"

namespace emberline {

// The first field of every repair message. docs/repair.md has the rest.
enum class MessageKind : std::uint8_t {
    notices,
    notice_symbol,
    inventory,
    checkpoint_request,
    checkpoint_symbol,
    wants,
    refill_symbol,
};

inline constexpr unsigned message_kind_bits = 3;

// How far a message that starts here may fill `out`.
inline std::size_t message_end_bit(const BitWriter& out) {
    return (out.bytes().size() + repair_message_bytes_max) * 8;
}

inline void write_kind(BitWriter& out, MessageKind kind) {
    out.bits(static_cast<std::uint64_t>(kind), message_kind_bits);
}

}  // namespace emberline
