#include "baselines/packet_set.h"

#include "baselines/stamp_codec.h"
#include "core/base/deadline.h"

namespace emberline::baseline {

namespace {

// Past this the oldest go. A neighbour that far behind takes a checkpoint instead.
constexpr std::size_t packets_max = 1024;
// Restarting more for one summary floods the neighbourhood that is trying to recover.
constexpr std::size_t restarts_per_summary = 4;
// A listed packet takes about 2 bytes, and the watermarks need their share of the frame.
constexpr std::size_t summary_bits_max = 1024;

constexpr unsigned source_index_bits = std::bit_width(consoles_max - 1);
constexpr unsigned kind_bits = 2;
constexpr unsigned stamp_step_order = 3;
// What a baseline's longer headers leave of a frame, with room for some watermarks.
constexpr std::size_t packet_bytes = 210;
constexpr std::size_t fragments_max = (message_bytes_max + packet_bytes - 1) / packet_bytes;

void write_source_index_and_fragment(BitWriter& out, PacketId id) {
    out.bits(id.source_index, source_index_bits);
    out.number(id.fragment);
}

PacketId read_source_index_and_fragment(BitReader& in, Stamp stamp) {
    return {stamp, static_cast<SourceIndex>(in.bits(source_index_bits)),
            static_cast<std::uint8_t>(in.number_up_to(fragments_max - 1))};
}

}  // namespace

PacketSet::PacketSet(OrderFeed& order, const TrickleSettings& trickle, Seed seed)
    : order_(order), trickle_(trickle), random_(seed), view_(order.membership().number) {}

bool PacketSet::refresh(Instant now) {
    const Membership& membership = order_.membership();
    const bool new_view = membership.number != view_;
    if (new_view) {
        const bool skipped = membership.number != view_ + 1;
        std::erase_if(packets_, [&](const auto& item) {
            const PacketId id = item.first;
            return skipped || (id.stamp > membership.start &&
                               ((membership.source_indexes_changed >> id.source_index) & 1U) != 0);
        });
        std::erase_if(running_, [&](PacketId id) { return !packets_.contains(id); });
        view_ = membership.number;
    }
    const std::vector<Message> released = order_.take_released();
    for (const Message& message : released) {
        const auto fragments =
            static_cast<std::uint8_t>((message.body.size() + packet_bytes - 1) / packet_bytes);
        for (std::uint8_t fragment = 0; fragment < fragments; ++fragment) {
            const ByteView rest = ByteView(message.body).subspan(fragment * packet_bytes);
            const ByteView bytes = rest.first(std::min(rest.size(), packet_bytes));
            add(now, {message.stamp, message.source_index, fragment},
                {message.place, message.kind, fragments, Bytes(bytes.begin(), bytes.end()),
                 Trickle(trickle_)});
        }
    }
    return new_view || !released.empty();
}

void PacketSet::add(Instant now, PacketId id, Packet packet) {
    newest_ = std::max(newest_, id.stamp);
    restart(now, id, packets_.emplace(id, std::move(packet)).first->second);
    if (packets_.size() > packets_max) {
        running_.erase(packets_.begin()->first);
        packets_.erase(packets_.begin());
    }
}

void PacketSet::restart(Instant now, PacketId id, Packet& packet) {
    packet.trickle.reset(now, random_);
    running_.insert(id);
}

void PacketSet::advance(Instant now) {
    for (auto id = running_.begin(); id != running_.end();) {
        Trickle& trickle = packets_.at(*id).trickle;
        if (trickle.advance(now, random_)) {
            queued_.insert(*id);
        }
        id = trickle.deadline() ? std::next(id) : running_.erase(id);
    }
}

std::optional<Instant> PacketSet::deadline() const {
    std::optional<Instant> first;
    for (const PacketId id : running_) {
        first = earliest({first, packets_.at(id).trickle.deadline()});
    }
    return first;
}

std::optional<PacketId> PacketSet::take_queued() {
    while (!queued_.empty()) {
        const PacketId id = queued_.extract(queued_.begin()).value();
        const auto packet = packets_.find(id);
        if (packet != packets_.end() && !packet->second.trickle.is_suppressed()) {
            return id;
        }
    }
    return std::nullopt;
}

void PacketSet::write_packet(BitWriter& out, PacketId id, Stamp frame_time) const {
    const Packet& packet = packets_.at(id);
    write_stamp(out, id.stamp, frame_time);
    write_source_index_and_fragment(out, id);
    out.number(packet.fragments - 1U);
    out.number(packet.place);
    out.bits(static_cast<std::uint64_t>(packet.kind), kind_bits);
    out.number(packet_bytes - packet.bytes.size());
    out.raw(packet.bytes);
}

bool PacketSet::hear_packet(Instant now, BitReader& in, Stamp frame_time) {
    const PacketId id = read_source_index_and_fragment(in, read_stamp(in, frame_time));
    const auto fragments = static_cast<std::uint8_t>(in.number_up_to(fragments_max - 1) + 1);
    const auto place = static_cast<std::uint16_t>(in.number_up_to(std::numeric_limits<std::uint16_t>::max()));
    const auto kind = static_cast<MessageKind>(in.bits(kind_bits));
    const ByteView bytes = in.raw(packet_bytes - in.number_up_to(packet_bytes - 1));
    if (!in.ok() || id.fragment >= fragments) {
        in.fail();
        return false;
    }
    if (const auto known = packets_.find(id); known != packets_.end()) {
        known->second.trickle.hear_agreement();
        return false;
    }
    if (id.stamp <= order_.watermarks().commit_point.through) {
        return false;
    }
    add(now, id, {place, kind, fragments, Bytes(bytes.begin(), bytes.end()), Trickle(trickle_)});
    hand_over_if_whole(id);
    return true;
}

void PacketSet::hand_over_if_whole(PacketId id) {
    Message message{.source_index = id.source_index, .stamp = id.stamp};
    for (id.fragment = 0; packets_.contains(id); ++id.fragment) {
        const Packet& packet = packets_.at(id);
        message.body.insert(message.body.end(), packet.bytes.begin(), packet.bytes.end());
        if (id.fragment + 1 == packet.fragments && message.body.size() <= message_bytes_max) {
            message.place = packet.place;
            message.kind = packet.kind;
            order_.hear_message(std::move(message));
            return;
        }
    }
}

void PacketSet::write_summary(BitWriter& out, Stamp frame_time) const {
    Stamp previous = order_.watermarks().holding.through;
    write_stamp(out, previous, frame_time);
    const std::size_t end_bit = out.bit_count() + summary_bits_max;
    auto next = packets_.lower_bound({.stamp = previous + 1});
    for (; next != packets_.end() && out.bit_count() < end_bit; ++next) {
        out.flag(true);
        out.number(static_cast<std::uint64_t>(next->first.stamp - previous), stamp_step_order);
        write_source_index_and_fragment(out, next->first);
        previous = next->first.stamp;
    }
    out.flag(false);
    out.flag(next != packets_.end());
}

bool PacketSet::hear_summary(Instant now, BitReader& in, Stamp frame_time) {
    const Stamp through = read_stamp(in, frame_time);
    std::set<PacketId> listed;
    bool we_lack = false;
    for (Stamp stamp = through; in.flag();) {
        stamp += static_cast<Stamp>(in.number_up_to(stamp_max, stamp_step_order));
        const PacketId id = read_source_index_and_fragment(in, stamp);
        listed.insert(id);
        we_lack |= stamp > order_.watermarks().holding.through && !packets_.contains(id);
    }
    const bool cut_short = in.flag() && !listed.empty();
    if (!in.ok()) {
        return false;
    }
    std::size_t restarts = 0;
    for (auto next = packets_.lower_bound({.stamp = through + 1});
         next != packets_.end() && restarts < restarts_per_summary; ++next) {
        if (cut_short && next->first > *listed.rbegin()) {
            break;
        }
        if (!listed.contains(next->first)) {
            restart(now, next->first, next->second);
            ++restarts;
        }
    }
    return we_lack || restarts > 0;
}

}  // namespace emberline::baseline
