#pragma once

#include <optional>
#include <string_view>

#include "core/base/types.h"

namespace emberline {

[[nodiscard]] inline ByteView bytes_of_key(std::string_view key) {
    return {reinterpret_cast<const std::uint8_t*>(key.data()), key.size()};
}

// `place` stands for where the value is kept, so that a sound value under the wrong key counts as damaged.
[[nodiscard]] std::uint64_t checksum(ByteView value, std::uint64_t place);
[[nodiscard]] Bytes with_checksum(ByteView value, std::uint64_t place);
// The value, unless it is damaged.
[[nodiscard]] std::optional<Bytes> without_checksum(ByteView stored, std::uint64_t place);

}  // namespace emberline
