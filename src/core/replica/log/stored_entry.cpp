#include "core/replica/log/stored_entry.h"

#include <xxhash.h>

#include "core/base/bits.h"
#include "core/base/require.h"
#include "core/replica/log/log_feed.h"

namespace emberline {

namespace {

constexpr unsigned stamp_width_bits = 6;
constexpr unsigned verdict_bits = 2;  // 0 for none, then the verdicts in order
constexpr unsigned kind_bits = 2;
static_assert(node_bits + kind_bits + stamp_width_bits + packed_stamp_bits_max == packed_entry_overhead * 8);
// On disk the kind has one bit, so a stamp's width that cannot occur announces the third.
constexpr unsigned extended_mark = (1U << stamp_width_bits) - 1;
constexpr unsigned links_mark = extended_mark - 1;
constexpr unsigned repeat_mark = links_mark - 1;
constexpr unsigned link_order = 8;

unsigned stamp_width(Stamp stamp) {
    return static_cast<unsigned>(std::bit_width(static_cast<std::uint64_t>(stamp)));
}

unsigned check_width(Stamp stamp) {
    return packed_stamp_bits_max - stamp_width(stamp);
}

void write_stamp(BitWriter& out, Stamp stamp) {
    const unsigned width = stamp_width(stamp);
    require(width <= packed_stamp_bits_max, "a stamp fits an entry");
    out.bits(width, stamp_width_bits);
    out.bits(static_cast<std::uint64_t>(stamp), width);
}

Stamp read_stamp(BitReader& in, std::uint64_t width) {
    const auto stamp = static_cast<Stamp>(
        width <= packed_stamp_bits_max ? in.bits(static_cast<unsigned>(width)) : in.fail());
    return stamp_width(stamp) == width ? stamp : static_cast<Stamp>(in.fail());
}

std::optional<StoredEntry> with_body(StoredEntry entry, BitReader& in) {
    const ByteView body = in.rest();
    if (!in.ok() || entry.kind == MessageKind::control || body.empty() || body.size() > message_bytes_max) {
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
    out.bits(static_cast<std::uint64_t>(entry.console), node_bits);
    out.flag(entry.kind == MessageKind::addressed);
    if (entry.kind == MessageKind::extended) {
        out.bits(extended_mark, stamp_width_bits);
    }
    if (!entry.links.empty()) {
        out.bits(links_mark, stamp_width_bits);
        out.number(entry.links.size() - 1);
        for (const LogIndex link : entry.links) {
            out.number(link, link_order);
        }
    }
    if (entry.repeat_of) {
        out.bits(repeat_mark, stamp_width_bits);
        out.number(*entry.repeat_of, link_order);
    }
    write_stamp(out, entry.stamp);
    out.bits(entry.verdict ? static_cast<std::uint64_t>(*entry.verdict) + 1 : 0, verdict_bits);
    out.bits(entry.hash, hash_bits);
    out.raw(entry.body);
    return std::move(out).take();
}

std::optional<StoredEntry> decode_stored(ByteView bytes) {
    BitReader in{bytes};
    StoredEntry entry{.console = static_cast<NodeId>(in.bits(node_bits)),
                      .kind = in.flag() ? MessageKind::addressed : MessageKind::plain};
    std::uint64_t width = in.bits(stamp_width_bits);
    if (width == extended_mark) {
        entry.kind = MessageKind::extended;
        width = in.bits(stamp_width_bits);
    }
    if (width == links_mark) {
        entry.links.resize(in.number_up_to(entry_links_max - 1) + 1);
        for (LogIndex& link : entry.links) {
            link = in.number(link_order);
        }
        width = in.bits(stamp_width_bits);
    }
    if (width == repeat_mark) {
        entry.repeat_of = in.number(link_order);
        width = in.bits(stamp_width_bits);
    }
    entry.stamp = read_stamp(in, width);
    if (const std::uint64_t verdict = in.bits(verdict_bits); verdict > 0) {
        entry.verdict = static_cast<Verdict>(verdict - 1);
    }
    entry.hash = in.bits(hash_bits);
    return with_body(std::move(entry), in);
}

Bytes pack(const StoredEntry& entry) {
    BitWriter out;
    out.bits(static_cast<std::uint64_t>(entry.console), node_bits);
    out.bits(static_cast<std::uint64_t>(entry.kind), kind_bits);
    write_stamp(out, entry.stamp);
    out.bits(entry.hash, check_width(entry.stamp));
    out.raw(entry.body);
    return std::move(out).take();
}

std::optional<StoredEntry> unpack(ByteView packed) {
    BitReader in{packed};
    StoredEntry entry{.console = static_cast<NodeId>(in.bits(node_bits)),
                      .kind = static_cast<MessageKind>(in.bits(kind_bits))};
    entry.stamp = read_stamp(in, in.bits(stamp_width_bits));
    entry.hash = in.bits(check_width(entry.stamp));
    return with_body(std::move(entry), in);
}

std::optional<LogHash> complete_hash(LogHash previous, const StoredEntry& unpacked) {
    const LogHash hash = chain(previous, unpacked);
    const LogHash check = hash & ((LogHash{1} << check_width(unpacked.stamp)) - 1);
    return check == unpacked.hash ? std::optional{hash} : std::nullopt;
}

}  // namespace emberline
