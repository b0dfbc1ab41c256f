// Values drawn from the system's secure generator, and their form in files.
#pragma once

#include <string>
#include <string_view>

#include "core/port/config.h"

namespace emberline {

void fill_fresh(std::span<std::uint8_t> bytes);
template <typename Key = MeshKey>
[[nodiscard]] Key fresh_key() {
    Key key{};
    fill_fresh(key);
    return key;
}
[[nodiscard]] std::uint64_t fresh_number();  // for mesh ids, boot ids and seeds
[[nodiscard]] std::string fresh_token();

[[nodiscard]] std::string key_to_hex(ByteView key);
// These throw InputError.
[[nodiscard]] Bytes bytes_from_hex(std::string_view hex);
void fill_from_hex(std::string_view hex, std::span<std::uint8_t> key);
template <typename Key = MeshKey>
[[nodiscard]] Key key_from_hex(std::string_view hex) {
    Key key{};
    fill_from_hex(hex, key);
    return key;
}

}  // namespace emberline
