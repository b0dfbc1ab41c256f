#include "core/wire/errand.h"

#include "core/wire/report.h"

namespace emberline {

namespace {

constexpr unsigned serial_bits = 16;
constexpr unsigned seat_bits = 4;
constexpr unsigned level_bits = 8;
constexpr unsigned lane_bits = 5;
constexpr unsigned stamp_age_order = 10;
constexpr unsigned kind_bits = 2;
constexpr unsigned count_order = 16;
constexpr std::size_t body_bytes_min = 22;
constexpr std::size_t length_step_bytes = 9;  // the least that polling the carrier can tell apart

void write_load(BitWriter& out, const Origin& origin, const ClockErrand& errand) {
    write_stamp(out, errand.mark.clock, origin.slot, stamp_age_order);
    out.bits(errand.lane, lane_bits);
    out.number(errand.mark.count, count_order);
}

void write_load(BitWriter& out, const Origin& origin, const VoteErrand& errand) {
    write_stamp(out, errand.tally.through, origin.slot, stamp_age_order);
    out.number(errand.tally.parcels, count_order);
    out.bits(errand.holders, voters_max);
    write_stamp(out, errand.all_hold, errand.tally.through, stamp_age_order);
}

void write_load(BitWriter& out, const Origin& origin, const HeldErrand& errand) {
    write_stamp(out, errand.held, origin.slot, stamp_age_order);
    out.bits(errand.seat, seat_bits);
}

void write_fields(BitWriter& out, const Origin& origin, const ErrandFrame& frame) {
    out.bits(frame.id.serial, serial_bits);
    out.bits(frame.id.target, seat_bits);
    out.bits(frame.level, level_bits);
    out.flag(frame.errand.has_value());
    if (!frame.errand) {
        return;
    }
    for (const NodeId taker : frame.takers) {
        out.bits(static_cast<std::uint64_t>(taker), node_bits);
    }
    out.bits(frame.errand->index(), kind_bits);
    std::visit([&](const auto& errand) { write_load(out, origin, errand); }, *frame.errand);
}

Errand read_load(BitReader& in, const Origin& origin, const Lineup& lineup) {
    const auto kind = in.bits(kind_bits);
    const Stamp stamp = read_stamp(in, origin.slot, stamp_age_order);
    const auto below = [&](unsigned width, std::size_t bound) {
        const auto value = in.bits(width);
        return value < bound ? value : in.fail();
    };
    if (kind == Errand{ClockErrand{}}.index()) {
        const auto lane = static_cast<Lane>(below(lane_bits, lineup.lanes.size()));
        return ClockErrand{lane, {stamp, in.number_up_to(stamp_gap_max, count_order)}};
    }
    if (kind == Errand{VoteErrand{}}.index()) {
        return VoteErrand{
            .tally = {stamp, in.number_up_to(stamp_gap_max, count_order)},
            .holders = static_cast<SeatSet>(below(voters_max, std::size_t{1} << lineup.seats.size())),
            .all_hold = read_stamp(in, stamp, stamp_age_order)};
    }
    if (kind != Errand{HeldErrand{}}.index()) {
        in.fail();
    }
    return HeldErrand{static_cast<Seat>(below(seat_bits, lineup.seats.size())), stamp};
}

}  // namespace

void write_errand(BitWriter& out, const Origin& origin, const ErrandFrame& frame) {
    write_fields(out, origin, frame);
    const std::size_t body_bytes =
        body_bytes_min + length_step_bytes * (frame.id.serial % errand_shapes / errand_parts);
    out.raw(Bytes(body_bytes - std::min(body_bytes, out.bytes().size())));
}

ErrandFrame read_errand(BitReader& in, const Origin& origin, const Lineup& lineup) {
    ErrandFrame frame{
        .id = {static_cast<std::uint16_t>(in.bits(serial_bits)), static_cast<Seat>(in.bits(seat_bits))},
        .level = static_cast<Level>(in.bits(level_bits))};
    if (!in.flag()) {
        return frame;
    }
    for (NodeId& taker : frame.takers) {
        taker = static_cast<NodeId>(in.bits(node_bits));
    }
    frame.errand = read_load(in, origin, lineup);
    if (frame.id.target >= lineup.seats.size()) {
        in.fail();
    }
    return frame;
}

}  // namespace emberline
