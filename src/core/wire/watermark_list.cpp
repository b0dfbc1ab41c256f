#include "core/wire/watermark_list.h"

namespace emberline {

namespace {

constexpr unsigned clock_age_order = 6;
constexpr unsigned held_lead_order = 6;
constexpr unsigned base_lag_order = 6;
constexpr unsigned whole_count_order = 8;

unsigned count_order(const WatermarkList& list) {
    return list.base ? 1 : whole_count_order;
}

// A clock is seldom ahead of the slot, so the sign is not worth a bit: 0 announces one that is.
std::uint64_t age_code(const Origin& origin, Stamp clock) {
    return clock <= origin.slot ? origin.slot - clock + 1 : 0;
}

}  // namespace

std::size_t empty_list_bits(const WatermarkList& list, const Report& report) {
    const std::size_t base_bits =
        list.base ? number_bits(report.commit_point.through - *list.base, base_lag_order) : 0;
    return 1 + base_bits + list.sources.size() + list.held.size();
}

std::size_t watermark_bits(const WatermarkList& list, const Origin& origin, Watermark watermark) {
    return number_bits(age_code(origin, watermark.clock), clock_age_order) +
           (watermark.clock > origin.slot ? number_bits(watermark.clock - origin.slot) : 0) +
           number_bits(watermark.count, count_order(list));
}

std::size_t held_bits(const Report& report, Stamp held) {
    return number_bits(zigzag(held - report.commit_point.through), held_lead_order);
}

void write_watermarks(BitWriter& out, const Origin& origin, const Report& report, const WatermarkList& list) {
    out.flag(list.base.has_value());
    if (list.base) {
        out.number(report.commit_point.through - *list.base, base_lag_order);
    }
    for (const auto& watermark : list.sources) {
        out.flag(watermark.has_value());
        if (watermark) {
            out.number(age_code(origin, watermark->clock), clock_age_order);
            if (watermark->clock > origin.slot) {
                out.number(watermark->clock - origin.slot);
            }
            out.number(watermark->count, count_order(list));
        }
    }
    for (const auto& held : list.held) {
        out.flag(held.has_value());
        if (held) {
            write_stamp(out, *held, report.commit_point.through, held_lead_order);
        }
    }
}

WatermarkList read_watermarks(BitReader& in, const Origin& origin, const Report& report,
                              const Membership& membership) {
    WatermarkList list;
    if (in.flag()) {
        list.base = report.commit_point.through -
                    static_cast<Stamp>(in.number_up_to(report.commit_point.through, base_lag_order));
    }
    list.sources.resize(membership.source_indexes.size());
    list.held.resize(membership.voter_indexes.size());
    for (auto& watermark : list.sources) {
        if (in.flag()) {
            const auto age = static_cast<Stamp>(in.number_up_to(origin.slot + 1, clock_age_order));
            const Stamp clock =
                origin.slot + (age > 0 ? 1 - age : static_cast<Stamp>(in.number_up_to(stamp_gap_max)));
            watermark = Watermark{clock, in.number_up_to(stamp_gap_max, count_order(list))};
        }
    }
    for (auto& held : list.held) {
        if (in.flag()) {
            held = read_stamp(in, report.commit_point.through, held_lead_order);
        }
    }
    return list;
}

}  // namespace emberline
