#include "core/wire/errand.h"

#include "core/wire/report.h"

namespace emberline {

namespace {

constexpr unsigned serial_bits = 16;
constexpr unsigned seat_bits = 4;
constexpr unsigned node_bits = 16;
constexpr unsigned level_bits = 8;
constexpr unsigned lane_bits = 5;
constexpr unsigned kind_bits = 2;
constexpr unsigned clock_age_order = 10;
constexpr unsigned count_order = 10;

}  // namespace

void write_errand(BitWriter& out, const Origin& origin, const ErrandFrame& frame) {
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
    out.flag(errand.parcel.has_value());
    if (errand.parcel) {
        write_stamp(out, errand.parcel->stamp, errand.mark.clock, 0);
        out.number(errand.parcel->place);
        out.bits(static_cast<std::uint64_t>(errand.parcel->kind), kind_bits);
        out.raw(errand.parcel->body);
    }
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
    Errand errand{
        .id = frame.id,
        .holders = static_cast<SeatSet>(in.bits(voters_max)),
        .lane = static_cast<Lane>(in.bits(lane_bits)),
        .mark = {read_stamp(in, origin.slot, clock_age_order), in.number_up_to(stamp_gap_max, count_order)}};
    bool sound = frame.id.target < lineup.seats.size() && errand.lane < lineup.lanes.size() &&
                 errand.holders >> lineup.seats.size() == 0;
    if (in.flag()) {
        Parcel parcel{.lane = errand.lane,
                      .stamp = read_stamp(in, errand.mark.clock, 0),
                      .place = static_cast<std::uint16_t>(in.number_up_to(places_max)),
                      .kind = static_cast<ParcelKind>(in.bits(kind_bits))};
        const ByteView body = in.rest();
        parcel.body.assign(body.begin(), body.end());
        sound = sound && piece_count(body.size()) == 1 && parcel.kind <= ParcelKind::control;
        errand.parcel = std::move(parcel);
    }
    if (!sound) {
        in.fail();
    }
    frame.errand = std::move(errand);
    return frame;
}

}  // namespace emberline
