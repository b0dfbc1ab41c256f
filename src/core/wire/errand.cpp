#include "core/wire/errand.h"

#include "core/wire/report.h"

namespace emberline {

namespace {

constexpr unsigned serial_bits = 16;
constexpr unsigned seat_bits = 4;
constexpr unsigned node_bits = 16;
constexpr unsigned level_bits = 8;
constexpr unsigned lane_bits = 5;
constexpr unsigned clock_age_order = 10;
constexpr unsigned count_order = 16;
constexpr std::size_t body_bytes_min = 23;
constexpr std::size_t length_step_bytes = 9;  // the least that polling the carrier can tell apart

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
    const Errand& errand = *frame.errand;
    out.bits(errand.holders, voters_max);
    out.bits(errand.lane, lane_bits);
    write_stamp(out, errand.mark.clock, origin.slot, clock_age_order);
    out.number(errand.mark.count, count_order);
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
    const Errand errand{
        .id = frame.id,
        .holders = static_cast<SeatSet>(in.bits(voters_max)),
        .lane = static_cast<Lane>(in.bits(lane_bits)),
        .mark = {read_stamp(in, origin.slot, clock_age_order), in.number_up_to(stamp_gap_max, count_order)}};
    if (frame.id.target >= lineup.seats.size() || errand.lane >= lineup.lanes.size() ||
        errand.holders >> lineup.seats.size() != 0) {
        in.fail();
    }
    frame.errand = errand;
    return frame;
}

}  // namespace emberline
