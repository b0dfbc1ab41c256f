#include "baselines/message_set.h"

#include "baselines/stamp_codec.h"
#include "core/base/deadline.h"

namespace emberline::baseline {

namespace {

// Past this the oldest go. A neighbour that far behind takes a checkpoint instead.
constexpr std::size_t messages_max = 1024;
// Restarting more for one summary floods the neighbourhood that is trying to recover.
constexpr std::size_t restarts_per_summary = 4;
// A listed message takes about 2 bytes, and the marks need their share of the frame.
constexpr std::size_t summary_bits_max = 1024;

constexpr unsigned lane_bits = 5;
constexpr unsigned kind_bits = 2;
constexpr unsigned stamp_step_order = 3;
constexpr std::size_t pieces_max = piece_count(command_bytes_max);

void write_lane_and_piece(BitWriter& out, MessageId id) {
    out.bits(id.lane, lane_bits);
    out.number(id.piece);
}

MessageId read_lane_and_piece(BitReader& in, Stamp stamp) {
    return {stamp, static_cast<Lane>(in.bits(lane_bits)),
            static_cast<std::uint8_t>(in.number_up_to(pieces_max - 1))};
}

}  // namespace

MessageSet::MessageSet(OrderFeed& order, const TrickleSettings& trickle, Seed seed)
    : order_(order), trickle_(trickle), random_(seed), view_(order.lineup().number) {}

bool MessageSet::refresh(Instant now) {
    const Lineup& lineup = order_.lineup();
    const bool new_view = lineup.number != view_;
    if (new_view) {
        const bool skipped = lineup.number != view_ + 1;
        std::erase_if(messages_, [&](const auto& item) {
            const MessageId id = item.first;
            return skipped || (id.stamp > lineup.start && ((lineup.lanes_changed >> id.lane) & 1U) != 0);
        });
        std::erase_if(running_, [&](MessageId id) { return !messages_.contains(id); });
        view_ = lineup.number;
    }
    const std::vector<Parcel> released = order_.take_released();
    for (const Parcel& parcel : released) {
        const auto pieces = static_cast<std::uint8_t>(piece_count(parcel.body.size()));
        for (std::uint8_t piece = 0; piece < pieces; ++piece) {
            const ByteView rest = ByteView(parcel.body).subspan(piece * piece_bytes);
            const ByteView bytes = rest.first(std::min(rest.size(), piece_bytes));
            add(now, {parcel.stamp, parcel.lane, piece},
                {parcel.place, parcel.kind, pieces, Bytes(bytes.begin(), bytes.end()), Trickle(trickle_)});
        }
    }
    return new_view || !released.empty();
}

void MessageSet::add(Instant now, MessageId id, Message message) {
    newest_ = std::max(newest_, id.stamp);
    restart(now, id, messages_.emplace(id, std::move(message)).first->second);
    if (messages_.size() > messages_max) {
        running_.erase(messages_.begin()->first);
        messages_.erase(messages_.begin());
    }
}

void MessageSet::restart(Instant now, MessageId id, Message& message) {
    message.trickle.reset(now, random_);
    running_.insert(id);
}

void MessageSet::advance(Instant now) {
    for (auto id = running_.begin(); id != running_.end();) {
        Trickle& trickle = messages_.at(*id).trickle;
        if (trickle.advance(now, random_)) {
            queued_.insert(*id);
        }
        id = trickle.deadline() ? std::next(id) : running_.erase(id);
    }
}

std::optional<Instant> MessageSet::deadline() const {
    std::optional<Instant> first;
    for (const MessageId id : running_) {
        first = earliest({first, messages_.at(id).trickle.deadline()});
    }
    return first;
}

std::optional<MessageId> MessageSet::take_queued() {
    while (!queued_.empty()) {
        const MessageId id = queued_.extract(queued_.begin()).value();
        const auto message = messages_.find(id);
        if (message != messages_.end() && !message->second.trickle.is_suppressed()) {
            return id;
        }
    }
    return std::nullopt;
}

void MessageSet::write_message(BitWriter& out, MessageId id, Stamp frame_time) const {
    const Message& message = messages_.at(id);
    write_stamp(out, id.stamp, frame_time);
    write_lane_and_piece(out, id);
    out.number(message.pieces - 1U);
    out.number(message.place);
    out.bits(static_cast<std::uint64_t>(message.kind), kind_bits);
    out.number(piece_bytes - message.bytes.size());
    out.raw(message.bytes);
}

bool MessageSet::hear_message(Instant now, BitReader& in, Stamp frame_time) {
    const MessageId id = read_lane_and_piece(in, read_stamp(in, frame_time));
    const auto pieces = static_cast<std::uint8_t>(in.number_up_to(pieces_max - 1) + 1);
    const auto place = static_cast<std::uint16_t>(in.number_up_to(std::numeric_limits<std::uint16_t>::max()));
    const auto kind = static_cast<ParcelKind>(in.bits(kind_bits));
    const ByteView bytes = in.raw(piece_bytes - in.number_up_to(piece_bytes - 1));
    if (!in.ok() || id.piece >= pieces || kind > ParcelKind::control) {
        in.fail();
        return false;
    }
    if (const auto known = messages_.find(id); known != messages_.end()) {
        known->second.trickle.hear_agreement();
        return false;
    }
    if (id.stamp <= order_.marks().frontier.through) {
        return false;
    }
    add(now, id, {place, kind, pieces, Bytes(bytes.begin(), bytes.end()), Trickle(trickle_)});
    hand_over_if_whole(id);
    return true;
}

void MessageSet::hand_over_if_whole(MessageId id) {
    Parcel parcel{.lane = id.lane, .stamp = id.stamp};
    for (id.piece = 0; messages_.contains(id); ++id.piece) {
        const Message& message = messages_.at(id);
        parcel.body.insert(parcel.body.end(), message.bytes.begin(), message.bytes.end());
        if (id.piece + 1 == message.pieces && parcel.body.size() <= command_bytes_max) {
            parcel.place = message.place;
            parcel.kind = message.kind;
            order_.hear_parcel(std::move(parcel));
            return;
        }
    }
}

void MessageSet::write_summary(BitWriter& out, Stamp frame_time) const {
    Stamp previous = order_.marks().holding.through;
    write_stamp(out, previous, frame_time);
    const std::size_t end_bit = out.bit_count() + summary_bits_max;
    auto next = messages_.lower_bound({.stamp = previous + 1});
    for (; next != messages_.end() && out.bit_count() < end_bit; ++next) {
        out.flag(true);
        out.number(static_cast<std::uint64_t>(next->first.stamp - previous), stamp_step_order);
        write_lane_and_piece(out, next->first);
        previous = next->first.stamp;
    }
    out.flag(false);
    out.flag(next != messages_.end());
}

bool MessageSet::hear_summary(Instant now, BitReader& in, Stamp frame_time) {
    const Stamp through = read_stamp(in, frame_time);
    std::set<MessageId> listed;
    bool we_lack = false;
    for (Stamp stamp = through; in.flag();) {
        stamp += static_cast<Stamp>(in.number_up_to(stamp_max, stamp_step_order));
        const MessageId id = read_lane_and_piece(in, stamp);
        listed.insert(id);
        we_lack |= stamp > order_.marks().holding.through && !messages_.contains(id);
    }
    const bool cut_short = in.flag() && !listed.empty();
    if (!in.ok()) {
        return false;
    }
    std::size_t restarts = 0;
    for (auto next = messages_.lower_bound({.stamp = through + 1});
         next != messages_.end() && restarts < restarts_per_summary; ++next) {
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
