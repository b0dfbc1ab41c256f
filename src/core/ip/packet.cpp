#include "core/ip/packet.h"

#include "core/base/two_way.h"
#include "core/coding/fragment.h"
#include "core/transport/sync/notice_codec.h"

namespace emberline::ip {

namespace {

using namespace two_way;

constexpr unsigned instant_bits = 64;
constexpr unsigned digest_bits = 32;
constexpr unsigned time_order = 24;
constexpr unsigned count_order = 12;
constexpr unsigned near_order = 8;
// No clock of a machine reads more, and differences of two such readings cannot overflow.
constexpr std::int64_t instant_max = std::int64_t{1} << 60;
constexpr std::uint64_t count_max = std::uint64_t{1} << 48U;
constexpr int backlog_max = 1 << 16;
constexpr Range counts{count_max, count_order};

void code_instant(auto& io, auto& instant) {
    const std::int64_t count = bits(io, instant.time_since_epoch().count(), instant_bits);
    check(io, count >= -instant_max && count <= instant_max);
    set(io, instant, Instant{Duration{count}});
}

Stamp code_offset(auto& io, Stamp offset) {
    return unzigzag(number(io, zigzag(offset), {zigzag(clock_offset_max), near_order}));
}

// Stamps are written as their distance from the packet's time.
void code_stamp(auto& io, auto& stamp, Stamp time) {
    set(io, stamp, time + code_offset(io, stamp - time));
    check(io, stamp >= 0 && stamp < slot_limit);
}

void code_head(auto& io, auto& packet) {
    code_instant(io, packet.timing.sent);
    maybe(io, packet.timing.echo, [&](auto& echo) { code_instant(io, echo); });
    number(io, packet.timing.bytes_heard, {.order = time_order});
    number(io, packet.time, {slot_limit - 1, time_order});
    number(io, packet.key);
    number(io, packet.view);
    bits(io, packet.digest, digest_bits);
    number(io, packet.worst_backlog, {backlog_max});
    flag(io, packet.lacks_a_message);
    flag(io, packet.wants_checkpoint);
    for (auto* const tally : {&packet.commit_point, &packet.holding}) {
        code_stamp(io, tally->through, packet.time);
        number(io, tally->messages, counts);
    }
    list(io, packet.watermarks, {consoles_max}, [&](auto& source) {
        number(io, source.first, {consoles_max - 1});
        code_stamp(io, source.second.clock, packet.time);
        number(io, source.second.count, counts);
    });
    list(io, packet.held, {voters_max}, [&](auto& voter) {
        number(io, voter.first, {voters_max - 1});
        code_stamp(io, voter.second, packet.time);
    });
}

void code_fork_claim(BitWriter& out, const ForkWatch::Claim& claim) {
    write_claim(out, claim);
}

void code_fork_claim(BitReader& in, ForkWatch::Claim& claim) {
    claim = read_claim(in);
}

void code_report(auto& io, auto& report) {
    bits(io, report.boot, boot_bits);
    set(io, report.badge, Badge{bits(io, report.badge.code(), Badge::bits)});
    code_fork_claim(io, report.claim);
    bits(io, report.clock, clock_name_bits);
    maybe(io, report.lead, [&](auto& lead) {
        bits(io, lead.ahead, clock_name_bits);
        bits(io, lead.behind, clock_name_bits);
        set(io, lead.ticks, code_offset(io, lead.ticks));
    });
    list(io, report.ways, {consoles_max}, [&](auto& way) {
        bits(io, way.first, node_bits);
        number(io, way.second, {way_frames_max, near_order});
    });
}

void code_message(auto& io, auto& message, Stamp time) {
    number(io, message.source_index, {consoles_max - 1});
    code_stamp(io, message.stamp, time);
    number(io, message.place, {places_max});
    number(io, message.kind, {static_cast<std::uint64_t>(message_kind_max)});
    blob(io, message.body);
    check(io, !message.body.empty() && message.body.size() <= message_bytes_max &&
                  message.place + fragment_count(message.body.size()) <= places_max);
}

void code_notice(BitWriter& out, const Notice& notice) {
    out.blob(encode_notice(notice));
}

void code_notice(BitReader& in, Notice& notice) {
    BitReader own{in.blob()};
    notice = read_notice(own);
    check(in, own.ok());
}

void code_repair(auto& io, auto& packet) {
    list(io, packet.notices, {inventory_max}, [&](auto& notice) { code_notice(io, notice); });
    maybe(io, packet.inventory, [&](auto& inventory) {
        list(io, inventory, {inventory_max}, [&](auto& print) { bits(io, print, hash_bits); });
    });
    blob(io, packet.checkpoint);
    maybe(io, packet.want, [&](auto& want) {
        number(io, want.first, counts);
        number(io, want.last, {want.first + wanted_entries_max - 1, near_order, want.first});
    });
    maybe(io, packet.entries, [&](auto& entries) {
        number(io, entries.first, counts);
        flag(io, entries.is_last);
        list(io, entries.packed, {wanted_entries_max}, [&](auto& entry) { blob(io, entry); });
    });
}

void code_packet(auto& io, auto& packet) {
    code_head(io, packet);
    maybe(io, packet.report, [&](auto& report) { code_report(io, report); });
    list(io, packet.messages, {packet_bytes_max},
         [&](auto& message) { code_message(io, message, packet.time); });
    code_repair(io, packet);
    list(io, packet.receipts, {receipts_max}, [&](auto& addressed) {
        auto& [console, receipt] = addressed;
        bits(io, console, node_bits);
        number(io, receipt.index, counts);
        code_statement(io, receipt);
        bits(io, receipt.mac, receipt_mac_bits);
    });
    list(io, packet.riders, {riders_max}, [&](auto& rider) { blob(io, rider); });
}

}  // namespace

Bytes encode_packet(const Packet& packet) {
    BitWriter out;
    code_packet(out, packet);
    return std::move(out).take();
}

std::optional<Packet> decode_packet(ByteView bytes) {
    if (bytes.size() > packet_bytes_max) {
        return std::nullopt;
    }
    BitReader in{bytes};
    Packet packet;
    code_packet(in, packet);
    return in.ok() && in.bits_left() < 8 ? std::optional{std::move(packet)} : std::nullopt;
}

}  // namespace emberline::ip
