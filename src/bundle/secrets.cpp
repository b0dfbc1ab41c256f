#include "bundle/secrets.h"

#include <fmt/core.h>
#include <openssl/rand.h>

#include <bit>
#include <boost/algorithm/hex.hpp>

#include "core/base/require.h"

namespace emberline {

void fill_fresh(std::span<std::uint8_t> bytes) {
    if (RAND_bytes(bytes.data(), static_cast<int>(bytes.size())) != 1) {
        throw std::runtime_error("the system's random generator failed");
    }
}

std::uint64_t fresh_number() {
    return std::bit_cast<std::uint64_t>(fresh_key<std::array<std::uint8_t, sizeof(std::uint64_t)>>());
}

std::string fresh_token() {
    return key_to_hex(fresh_key());
}

std::string key_to_hex(ByteView key) {
    std::string hex;
    boost::algorithm::hex_lower(key.begin(), key.end(), std::back_inserter(hex));
    return hex;
}

Bytes bytes_from_hex(std::string_view hex) {
    Bytes bytes(hex.size() / 2);
    fill_from_hex(hex, bytes);
    return bytes;
}

void fill_from_hex(std::string_view hex, std::span<std::uint8_t> key) {
    if (hex.size() != 2 * key.size() || hex.find_first_not_of("0123456789abcdef") != std::string_view::npos) {
        throw InputError(fmt::format("the key is not {} hexadecimal digits", 2 * key.size()));
    }
    boost::algorithm::unhex(hex, key.begin());
}

}  // namespace emberline
