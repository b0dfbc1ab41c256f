#include "core/wire/watermark_list.h"

#include "core/wire/lean.h"

namespace emberline {

namespace {

constexpr unsigned clock_age_order = 6;
constexpr unsigned held_lead_order = 6;
constexpr unsigned base_lag_order = 6;
constexpr unsigned whole_count_order = 8;

constexpr Stamp base_step = generation_stamps / 2;

bool is_tight() {
    return KNOB(MARKS, 1) > 0;
}

unsigned count_order(const WatermarkList& list, const Report& report) {
    if (is_tight() && list.base == report.commit_point.through) {
        return 0;
    }
    return list.base ? 1 : whole_count_order;
}

StampRange clock_range(const Origin& origin, const Report& report) {
    return {report.holding.through, origin.slot};
}

StampRange held_range(const Origin& origin, const Report& report) {
    return {report.commit_point.through, origin.slot};
}

// 0 for the commit point, 1 for none, and 2 for a step before the commit point.
unsigned base_code(const WatermarkList& list, const Report& report) {
    return !list.base ? 1 : *list.base == report.commit_point.through ? 0 : 2;
}

// A clock is seldom ahead of the slot, so the sign is not worth a bit: 0 announces one that is.
std::uint64_t age_code(const Origin& origin, Stamp clock) {
    return clock <= origin.slot ? origin.slot - clock + 1 : 0;
}

}  // namespace

std::size_t empty_list_bits(const WatermarkList& list, const Report& report) {
    if (is_tight()) {
        return 1 + choice_bits(base_code(list, report), 3) + list.sources.size() + list.held.size();
    }
    const std::size_t base_bits =
        list.base ? number_bits(report.commit_point.through - *list.base, base_lag_order) : 0;
    return (KNOB(YIELD, 1) > 0 ? 2 : 1) + base_bits + list.sources.size() + list.held.size();
}

std::size_t watermark_bits(const WatermarkList& list, const Origin& origin, const Report& report,
                           Watermark watermark) {
    if (is_tight()) {
        return clock_range(origin, report).bits(watermark.clock) +
               number_bits(watermark.count, count_order(list, report));
    }
    return number_bits(age_code(origin, watermark.clock), clock_age_order) +
           (watermark.clock > origin.slot ? number_bits(watermark.clock - origin.slot) : 0) +
           number_bits(watermark.count, count_order(list, report));
}

std::size_t held_bits(const Origin& origin, const Report& report, Stamp held) {
    if (is_tight()) {
        return held_range(origin, report).bits(held);
    }
    return number_bits(zigzag(held - report.commit_point.through), held_lead_order);
}

void write_watermarks(BitWriter& out, const Origin& origin, const Report& report, const WatermarkList& list) {
    if (KNOB(YIELD, 1) > 0) {
        const auto is_set = [](const auto& watermark) { return watermark.has_value(); };
        const bool any = std::ranges::any_of(list.sources, is_set) || std::ranges::any_of(list.held, is_set);
        out.flag(any);
        if (!any) {
            return;
        }
    }
    if (is_tight()) {
        write_choice(out, base_code(list, report), 3);
        const StampRange clocks = clock_range(origin, report);
        const StampRange helds = held_range(origin, report);
        for (const auto& watermark : list.sources) {
            out.flag(watermark.has_value());
            if (watermark) {
                clocks.write(out, watermark->clock);
                out.number(watermark->count, count_order(list, report));
            }
        }
        for (const auto& held : list.held) {
            out.flag(held.has_value());
            if (held) {
                helds.write(out, *held);
            }
        }
        return;
    }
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
            out.number(watermark->count, count_order(list, report));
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
    if (KNOB(YIELD, 1) > 0 && !in.flag()) {
        return list;
    }
    if (is_tight()) {
        if (const auto code = read_choice(in, 3); code != 1) {
            list.base = std::max<Stamp>(0, report.commit_point.through - (code == 0 ? 0 : base_step));
        }
        list.sources.resize(membership.source_indexes.size());
        list.held.resize(membership.voter_indexes.size());
        const StampRange clocks = clock_range(origin, report);
        const StampRange helds = held_range(origin, report);
        for (auto& watermark : list.sources) {
            if (in.flag()) {
                watermark =
                    Watermark{clocks.read(in), in.number_up_to(stamp_gap_max, count_order(list, report))};
            }
        }
        for (auto& held : list.held) {
            if (in.flag()) {
                held = helds.read(in);
            }
        }
        return list;
    }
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
            watermark = Watermark{clock, in.number_up_to(stamp_gap_max, count_order(list, report))};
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
