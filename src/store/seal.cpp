#include "store/seal.h"

#include "core/base/bits.h"
#include "store/checksum.h"

namespace emberline {
namespace {

constexpr std::uint64_t seal_place = 0;
constexpr unsigned format_bits = 32;   // first in every format, so that any version can read it
constexpr unsigned number_width = 64;  // fixed, so that a new copy covers the old one exactly

}  // namespace

Bytes encode_seal(const Seal& seal) {
    BitWriter out;
    out.bits(seal.format, format_bits);
    out.bits(static_cast<std::uint64_t>(seal.mesh), mesh_bits);
    out.bits(static_cast<std::uint64_t>(seal.node), node_bits);
    out.bits(seal.commits, number_width);
    out.bits(seal.records_digest, number_width);
    out.bits(seal.highest_index, number_width);
    return with_checksum(out.bytes(), seal_place);
}

std::optional<Seal> decode_seal(ByteView stored) {
    const std::optional<Bytes> value = without_checksum(stored, seal_place);
    if (!value) {
        return std::nullopt;
    }
    BitReader in{*value};
    Seal seal{.format = static_cast<std::uint32_t>(in.bits(format_bits))};
    if (reads_disk_format(seal.format)) {
        seal.mesh = MeshId{in.bits(mesh_bits)};
        seal.node = static_cast<NodeId>(in.bits(node_bits));
        seal.commits = in.bits(number_width);
        seal.records_digest = in.bits(number_width);
        seal.highest_index = in.bits(number_width);
    }
    return in.ok() ? std::optional{seal} : std::nullopt;
}

}  // namespace emberline
