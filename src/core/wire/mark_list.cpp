#include "core/wire/mark_list.h"

namespace emberline {

namespace {

constexpr unsigned clock_age_order = 6;
constexpr unsigned held_lead_order = 6;
constexpr unsigned base_lag_order = 6;
constexpr unsigned whole_count_order = 8;

unsigned count_order(const MarkList& list) {
    return list.base ? 1 : whole_count_order;
}

// A clock is seldom ahead of the slot, so the sign is not worth a bit: 0 announces one that is.
std::uint64_t age_code(const Origin& origin, Stamp clock) {
    return clock <= origin.slot ? origin.slot - clock + 1 : 0;
}

}  // namespace

std::size_t empty_list_bits(const MarkList& list, const Report& report) {
    const std::size_t base_bits =
        list.base ? number_bits(report.frontier.through - *list.base, base_lag_order) : 0;
    return 1 + base_bits + list.sources.size() + list.held.size();
}

std::size_t mark_bits(const MarkList& list, const Origin& origin, Mark mark) {
    return number_bits(age_code(origin, mark.clock), clock_age_order) +
           (mark.clock > origin.slot ? number_bits(mark.clock - origin.slot) : 0) +
           number_bits(mark.count, count_order(list));
}

std::size_t held_bits(const Report& report, Stamp held) {
    return number_bits(zigzag(held - report.frontier.through), held_lead_order);
}

void write_marks(BitWriter& out, const Origin& origin, const Report& report, const MarkList& list) {
    out.flag(list.base.has_value());
    if (list.base) {
        out.number(report.frontier.through - *list.base, base_lag_order);
    }
    for (const auto& mark : list.sources) {
        out.flag(mark.has_value());
        if (mark) {
            out.number(age_code(origin, mark->clock), clock_age_order);
            if (mark->clock > origin.slot) {
                out.number(mark->clock - origin.slot);
            }
            out.number(mark->count, count_order(list));
        }
    }
    for (const auto& held : list.held) {
        out.flag(held.has_value());
        if (held) {
            write_stamp(out, *held, report.frontier.through, held_lead_order);
        }
    }
}

MarkList read_marks(BitReader& in, const Origin& origin, const Report& report, const Lineup& lineup) {
    MarkList list;
    if (in.flag()) {
        list.base = report.frontier.through -
                    static_cast<Stamp>(in.number_up_to(report.frontier.through, base_lag_order));
    }
    list.sources.resize(lineup.lanes.size());
    list.held.resize(lineup.seats.size());
    for (auto& mark : list.sources) {
        if (in.flag()) {
            const auto age = static_cast<Stamp>(in.number_up_to(origin.slot + 1, clock_age_order));
            const Stamp clock =
                origin.slot + (age > 0 ? 1 - age : static_cast<Stamp>(in.number_up_to(stamp_gap_max)));
            mark = Mark{clock, in.number_up_to(stamp_gap_max, count_order(list))};
        }
    }
    for (auto& held : list.held) {
        if (in.flag()) {
            held = read_stamp(in, report.frontier.through, held_lead_order);
        }
    }
    return list;
}

}  // namespace emberline
