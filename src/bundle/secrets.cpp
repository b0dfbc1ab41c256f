#include "bundle/secrets.h"

#include <openssl/rand.h>

#include <bit>
#include <boost/algorithm/hex.hpp>

#include "core/base/require.h"

namespace emberline {
namespace {

template <std::size_t size>
std::array<std::uint8_t, size> fresh_bytes() {
    std::array<std::uint8_t, size> bytes{};
    if (RAND_bytes(bytes.data(), size) != 1) {
        throw std::runtime_error("the system's random generator failed");
    }
    return bytes;
}

}  // namespace

MeshKey fresh_key() {
    return fresh_bytes<sizeof(MeshKey)>();
}

std::uint64_t fresh_number() {
    return std::bit_cast<std::uint64_t>(fresh_bytes<sizeof(std::uint64_t)>());
}

std::string fresh_token() {
    return key_to_hex(fresh_key());
}

std::string key_to_hex(const MeshKey& key) {
    std::string hex;
    boost::algorithm::hex_lower(key, std::back_inserter(hex));
    return hex;
}

MeshKey key_from_hex(std::string_view hex) {
    MeshKey key{};
    if (hex.size() != 2 * key.size() || hex.find_first_not_of("0123456789abcdef") != std::string_view::npos) {
        throw InputError("the key is not 32 hexadecimal digits");
    }
    boost::algorithm::unhex(hex, key.begin());
    return key;
}

}  // namespace emberline
