#include "core/ip/packet.h"

#include "core/coding/fragment.h"
#include "core/transport/sync/notice_codec.h"

namespace emberline::ip {

namespace {

constexpr unsigned instant_bits = 64;
constexpr unsigned digest_bits = 32;
constexpr unsigned time_order = 24;
constexpr unsigned count_order = 12;
constexpr unsigned near_order = 8;
// No clock of a machine reads more, and differences of two such readings cannot overflow.
constexpr std::int64_t instant_max = std::int64_t{1} << 60;
constexpr std::uint64_t count_max = std::uint64_t{1} << 48U;
constexpr int backlog_max = 1 << 16;

void write_list(BitWriter& out, const auto& items, const auto& write_item) {
    out.number(items.size());
    std::ranges::for_each(items, write_item);
}

void read_list(BitReader& in, std::size_t size_max, const auto& read_item) {
    for (auto left = in.number_up_to(size_max); left > 0 && in.ok(); --left) {
        read_item();
    }
}

void write_optional(BitWriter& out, const auto& value, const auto& write_value) {
    out.flag(value.has_value());
    if (value) {
        write_value(*value);
    }
}

std::int64_t within(BitReader& in, std::int64_t value, std::int64_t least, std::int64_t most) {
    return least <= value && value <= most ? value : static_cast<std::int64_t>(in.fail());
}

void write_instant(BitWriter& out, Instant instant) {
    out.bits(static_cast<std::uint64_t>(instant.time_since_epoch().count()), instant_bits);
}

Instant read_instant(BitReader& in) {
    return Instant{
        Duration{within(in, static_cast<std::int64_t>(in.bits(instant_bits)), -instant_max, instant_max)}};
}

Stamp read_offset(BitReader& in) {
    return within(in, in.signed_number(near_order), -clock_offset_max, clock_offset_max);
}

// Stamps are written as their distance from the packet's time.
Stamp read_stamp(BitReader& in, Stamp time) {
    return within(in, time + read_offset(in), 0, slot_limit - 1);
}

Bytes read_bytes(BitReader& in) {
    const ByteView bytes = in.blob();
    return {bytes.begin(), bytes.end()};
}

void write_head(BitWriter& out, const Packet& packet) {
    write_instant(out, packet.timing.sent);
    write_optional(out, packet.timing.echo, [&](Instant echo) { write_instant(out, echo); });
    out.number(packet.timing.bytes_heard, time_order);
    out.number(packet.time, time_order);
    out.number(packet.key);
    out.number(packet.view);
    out.bits(packet.digest, digest_bits);
    out.number(packet.worst_backlog);
    out.flag(packet.lacks_a_message);
    out.flag(packet.wants_checkpoint);
    for (const Tally& tally : {packet.commit_point, packet.holding}) {
        out.signed_number(tally.through - packet.time, near_order);
        out.number(tally.messages, count_order);
    }
    write_list(out, packet.watermarks, [&](const auto& source) {
        out.number(source.first);
        out.signed_number(source.second.clock - packet.time, near_order);
        out.number(source.second.count, count_order);
    });
    write_list(out, packet.held, [&](const auto& voter) {
        out.number(voter.first);
        out.signed_number(voter.second - packet.time, near_order);
    });
}

void read_head(BitReader& in, Packet& packet) {
    packet.timing.sent = read_instant(in);
    packet.timing.echo = in.flag() ? std::optional{read_instant(in)} : std::nullopt;
    packet.timing.bytes_heard = in.number(time_order);
    packet.time = static_cast<Stamp>(in.number_up_to(slot_limit - 1, time_order));
    packet.key = static_cast<KeyNumber>(in.number_up_to(std::numeric_limits<KeyNumber>::max()));
    packet.view = static_cast<ViewNumber>(in.number_up_to(std::numeric_limits<ViewNumber>::max()));
    packet.digest = static_cast<std::uint32_t>(in.bits(digest_bits));
    packet.worst_backlog = static_cast<int>(in.number_up_to(backlog_max));
    packet.lacks_a_message = in.flag();
    packet.wants_checkpoint = in.flag();
    for (Tally* const tally : {&packet.commit_point, &packet.holding}) {
        *tally = {read_stamp(in, packet.time), in.number_up_to(count_max, count_order)};
    }
    read_list(in, consoles_max, [&] {
        const auto source = static_cast<SourceIndex>(in.number_up_to(consoles_max - 1));
        packet.watermarks[source] = {read_stamp(in, packet.time), in.number_up_to(count_max, count_order)};
    });
    read_list(in, voters_max, [&] {
        const auto voter = static_cast<VoterIndex>(in.number_up_to(voters_max - 1));
        packet.held[voter] = read_stamp(in, packet.time);
    });
}

void write_report(BitWriter& out, const Report& report) {
    out.bits(static_cast<std::uint64_t>(report.boot), boot_bits);
    out.bits(report.badge.code(), Badge::bits);
    write_claim(out, report.claim);
    write_name(out, report.clock);
    write_optional(out, report.lead, [&](const ClockLead& lead) {
        write_name(out, lead.ahead);
        write_name(out, lead.behind);
        out.signed_number(lead.ticks, near_order);
    });
    write_list(out, report.ways, [&](const auto& way) {
        out.bits(static_cast<std::uint64_t>(way.first), node_bits);
        out.number(way.second, near_order);
    });
}

Report read_report(BitReader& in) {
    Report report{BootId{in.bits(boot_bits)}, Badge{static_cast<std::uint16_t>(in.bits(Badge::bits))},
                  read_claim(in), read_name(in)};
    if (in.flag()) {
        report.lead = ClockLead{read_name(in), read_name(in), read_offset(in)};
    }
    read_list(in, consoles_max, [&] {
        const auto console = static_cast<NodeId>(in.bits(node_bits));
        report.ways[console] = static_cast<unsigned>(in.number_up_to(way_frames_max, near_order));
    });
    return report;
}

void write_message(BitWriter& out, const Message& message, Stamp time) {
    out.number(message.source_index);
    out.signed_number(message.stamp - time, near_order);
    out.number(message.place);
    out.number(static_cast<std::uint64_t>(message.kind));
    out.blob(message.body);
}

Message read_message(BitReader& in, Stamp time) {
    Message message{static_cast<SourceIndex>(in.number_up_to(consoles_max - 1)), read_stamp(in, time),
                    static_cast<std::uint16_t>(in.number_up_to(places_max)),
                    static_cast<MessageKind>(in.number_up_to(static_cast<std::uint64_t>(message_kind_max))),
                    read_bytes(in)};
    if (message.body.empty() || message.body.size() > message_bytes_max ||
        message.place + fragment_count(message.body.size()) > places_max) {
        in.fail();
    }
    return message;
}

void write_repair(BitWriter& out, const Packet& packet) {
    write_list(out, packet.notices, [&](const Notice& notice) { out.blob(encode_notice(notice)); });
    write_optional(out, packet.inventory, [&](const auto& inventory) {
        write_list(out, inventory, [&](std::uint64_t print) { out.bits(print, hash_bits); });
    });
    out.blob(packet.checkpoint);
    write_optional(out, packet.want, [&](IndexRange want) {
        out.number(want.first, count_order);
        out.number(want.last - want.first, near_order);
    });
    write_optional(out, packet.entries, [&](const Entries& entries) {
        out.number(entries.first, count_order);
        out.flag(entries.is_last);
        write_list(out, entries.packed, [&](const Bytes& entry) { out.blob(entry); });
    });
}

void read_repair(BitReader& in, Packet& packet) {
    read_list(in, inventory_max, [&] {
        BitReader notice{in.blob()};
        packet.notices.push_back(read_notice(notice));
        if (!notice.ok()) {
            in.fail();
        }
    });
    if (in.flag()) {
        std::vector<std::uint64_t>& inventory = packet.inventory.emplace();
        read_list(in, inventory_max, [&] { inventory.push_back(in.bits(hash_bits)); });
    }
    packet.checkpoint = read_bytes(in);
    if (in.flag()) {
        const LogIndex first = in.number_up_to(count_max, count_order);
        packet.want = IndexRange{first, first + in.number_up_to(wanted_entries_max - 1, near_order)};
    }
    if (in.flag()) {
        Entries entries{.first = in.number_up_to(count_max, count_order), .is_last = in.flag()};
        read_list(in, wanted_entries_max, [&] { entries.packed.push_back(read_bytes(in)); });
        packet.entries = std::move(entries);
    }
}

}  // namespace

Bytes encode_packet(const Packet& packet) {
    BitWriter out;
    write_head(out, packet);
    write_optional(out, packet.report, [&](const Report& report) { write_report(out, report); });
    write_list(out, packet.messages,
               [&](const Message& message) { write_message(out, message, packet.time); });
    write_repair(out, packet);
    write_list(out, packet.receipts, [&](const auto& addressed) {
        const auto& [console, receipt] = addressed;
        out.bits(static_cast<std::uint64_t>(console), node_bits);
        out.number(receipt.index, count_order);
        write_statement(out, receipt);
        out.bits(static_cast<std::uint64_t>(receipt.mac), receipt_mac_bits);
    });
    write_list(out, packet.riders, [&](const Bytes& rider) { out.blob(rider); });
    return std::move(out).take();
}

std::optional<Packet> decode_packet(ByteView bytes) {
    if (bytes.size() > packet_bytes_max) {
        return std::nullopt;
    }
    BitReader in{bytes};
    Packet packet;
    read_head(in, packet);
    if (in.flag()) {
        packet.report = read_report(in);
    }
    read_list(in, packet_bytes_max, [&] { packet.messages.push_back(read_message(in, packet.time)); });
    read_repair(in, packet);
    read_list(in, receipts_max, [&] {
        const auto console = static_cast<NodeId>(in.bits(node_bits));
        TargetReceipt receipt{in.number_up_to(count_max, count_order)};
        read_statement(in, receipt);
        receipt.mac = static_cast<ReceiptMac>(in.bits(receipt_mac_bits));
        packet.receipts.emplace_back(console, std::move(receipt));
    });
    read_list(in, riders_max, [&] { packet.riders.push_back(read_bytes(in)); });
    return in.ok() && in.bits_left() < 8 ? std::optional{std::move(packet)} : std::nullopt;
}

}  // namespace emberline::ip
