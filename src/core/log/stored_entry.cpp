#include "core/log/stored_entry.h"

#include <xxhash.h>

#include "core/base/bits.h"
#include "core/base/require.h"
#include "core/log/log_feed.h"

namespace emberline {

namespace {

constexpr unsigned stamp_width_bits = 6;
constexpr unsigned verdict_bits = 2;  // 0 for none, then the verdicts in order
static_assert(node_bits + 1 + stamp_width_bits + packed_stamp_bits_max == packed_entry_overhead * 8);

unsigned stamp_width(Stamp stamp) {
    return static_cast<unsigned>(std::bit_width(static_cast<std::uint64_t>(stamp)));
}

unsigned check_width(Stamp stamp) {
    return packed_stamp_bits_max - stamp_width(stamp);
}

void write_head(BitWriter& out, const StoredEntry& entry) {
    const unsigned length = stamp_width(entry.stamp);
    require(length <= packed_stamp_bits_max, "a stamp fits an entry");
    out.bits(static_cast<std::uint64_t>(entry.console), node_bits);
    out.flag(entry.kind == MessageKind::addressed);
    out.bits(length, stamp_width_bits);
    out.bits(static_cast<std::uint64_t>(entry.stamp), length);
}

StoredEntry read_head(BitReader& in) {
    StoredEntry entry;
    entry.console = static_cast<NodeId>(in.bits(node_bits));
    entry.kind = in.flag() ? MessageKind::addressed : MessageKind::plain;
    const auto width = static_cast<unsigned>(in.bits(stamp_width_bits));
    entry.stamp = static_cast<Stamp>(width <= packed_stamp_bits_max ? in.bits(width) : in.fail());
    if (stamp_width(entry.stamp) != width) {
        in.fail();
    }
    return entry;
}

std::optional<StoredEntry> with_body(StoredEntry entry, BitReader& in) {
    const ByteView body = in.rest();
    if (!in.ok() || body.empty() || body.size() > command_bytes_max) {
        return std::nullopt;
    }
    entry.body.assign(body.begin(), body.end());
    return entry;
}

}  // namespace

LogHash chain_seed(MeshId mesh) {
    return XXH3_64bits(&mesh, sizeof mesh);
}

LogHash chain(LogHash previous, const StoredEntry& entry) {
    const std::array<std::uint64_t, 4> head{previous, static_cast<std::uint64_t>(entry.console),
                                            static_cast<std::uint64_t>(entry.stamp),
                                            static_cast<std::uint64_t>(entry.kind)};
    return XXH3_64bits_withSeed(entry.body.data(), entry.body.size(), XXH3_64bits(head.data(), sizeof head));
}

Bytes encode_stored(const StoredEntry& entry) {
    BitWriter out;
    write_head(out, entry);
    out.bits(entry.verdict ? static_cast<std::uint64_t>(*entry.verdict) + 1 : 0, verdict_bits);
    out.bits(entry.hash, hash_bits);
    out.raw(entry.body);
    return std::move(out).take();
}

std::optional<StoredEntry> decode_stored(ByteView bytes) {
    BitReader in{bytes};
    StoredEntry entry = read_head(in);
    if (const std::uint64_t verdict = in.bits(verdict_bits); verdict > 0) {
        entry.verdict = static_cast<Verdict>(verdict - 1);
    }
    entry.hash = in.bits(hash_bits);
    return with_body(std::move(entry), in);
}

Bytes pack(const StoredEntry& entry) {
    BitWriter out;
    write_head(out, entry);
    out.bits(entry.hash, check_width(entry.stamp));
    out.raw(entry.body);
    return std::move(out).take();
}

std::optional<StoredEntry> unpack(ByteView packed) {
    BitReader in{packed};
    StoredEntry entry = read_head(in);
    entry.hash = in.bits(check_width(entry.stamp));
    return with_body(std::move(entry), in);
}

std::optional<LogHash> complete_hash(LogHash previous, const StoredEntry& unpacked) {
    const LogHash hash = chain(previous, unpacked);
    const LogHash check = hash & ((LogHash{1} << check_width(unpacked.stamp)) - 1);
    return check == unpacked.hash ? std::optional{hash} : std::nullopt;
}

}  // namespace emberline
