#include "store/checksum.h"

#include <xxhash.h>

#include "core/base/bits.h"

namespace emberline {
namespace {

constexpr unsigned checksum_bits = 64;

}  // namespace

std::uint64_t checksum(ByteView value, std::uint64_t place) {
    return XXH3_64bits_withSeed(value.data(), value.size(), place);
}

Bytes with_checksum(ByteView value, std::uint64_t place) {
    BitWriter out;
    out.bits(checksum(value, place), checksum_bits);
    out.raw(value);
    return std::move(out).take();
}

std::optional<Bytes> without_checksum(ByteView stored, std::uint64_t place) {
    BitReader in{stored};
    const std::uint64_t expected = in.bits(checksum_bits);
    const ByteView value = in.rest();
    if (!in.ok() || checksum(value, place) != expected) {
        return std::nullopt;
    }
    return Bytes{value.begin(), value.end()};
}

}  // namespace emberline
