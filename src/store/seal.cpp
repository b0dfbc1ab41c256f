#include "store/seal.h"

#include "core/base/bits.h"
#include "store/checksum.h"

namespace emberline {
namespace {

constexpr std::uint64_t seal_place = 0;

}  // namespace

Bytes encode_seal(const Seal& seal) {
    BitWriter out;
    out.bits(seal.format, 32);
    out.bits(static_cast<std::uint64_t>(seal.mesh), 64);
    out.bits(static_cast<std::uint64_t>(seal.node), 16);
    out.bits(seal.commits, 64);
    out.bits(seal.records_digest, 64);
    out.bits(seal.highest_index, 64);
    return with_checksum(out.bytes(), seal_place);
}

std::optional<Seal> decode_seal(ByteView stored) {
    const std::optional<Bytes> value = without_checksum(stored, seal_place);
    if (!value) {
        return std::nullopt;
    }
    BitReader in{*value};
    Seal seal{.format = static_cast<std::uint32_t>(in.bits(32))};
    if (seal.format == disk_format_version) {
        seal.mesh = MeshId{in.bits(64)};
        seal.node = static_cast<NodeId>(in.bits(16));
        seal.commits = in.bits(64);
        seal.records_digest = in.bits(64);
        seal.highest_index = in.bits(64);
    }
    return in.ok() ? std::optional{seal} : std::nullopt;
}

}  // namespace emberline
