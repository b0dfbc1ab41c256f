#include "core/wire/watermark_list.h"

namespace emberline {

namespace {

constexpr std::uint64_t base_kinds = 3;
constexpr std::array<unsigned, base_kinds> count_orders{0, 1, 8};

using Flags = boost::container::static_vector<int, consoles_max + voters_max>;

unsigned count_order(CountBase base) {
    return count_orders.at(static_cast<std::size_t>(base));
}

}  // namespace

std::optional<Stamp> base_stamp(CountBase base, const Report& report) {
    if (base == CountBase::none) {
        return std::nullopt;
    }
    const Stamp lag = base == CountBase::earlier ? epoch_stamps / 2 : 0;
    return std::max<Stamp>(0, report.commit_point.through - lag);
}

void write_watermarks(BitWriter& out, const Origin& origin, const Report& report, const WatermarkList& list) {
    Flags present;
    std::ranges::transform(list.sources, std::back_inserter(present), &std::optional<Watermark>::has_value);
    std::ranges::transform(list.held, std::back_inserter(present), &std::optional<Stamp>::has_value);
    const auto count = static_cast<int>(std::ranges::count(present, 1));
    out.flag(count > 0);
    if (count == 0) {
        return;
    }
    write_choice(out, static_cast<std::uint64_t>(list.base), base_kinds);
    write_choice(out, count - 1, present.size());
    write_spread(out, {present.data(), present.size()}, count, 1);
    for (const auto& watermark : list.sources) {
        if (watermark) {
            write_step(out, watermark->clock, report.holding.through, origin.slot);
            out.number(watermark->count, count_order(list.base));
        }
    }
    for (const auto& held : list.held) {
        if (held) {
            write_step(out, *held, report.commit_point.through, origin.slot);
        }
    }
}

WatermarkList read_watermarks(BitReader& in, const Origin& origin, const Report& report,
                              const Membership& membership) {
    WatermarkList list;
    list.sources.resize(membership.source_indexes.size());
    list.held.resize(membership.voter_indexes.size());
    Flags present(list.sources.size() + list.held.size());
    if (!in.flag() || present.empty()) {
        return list;
    }
    list.base = static_cast<CountBase>(read_choice(in, base_kinds));
    const auto count = static_cast<int>(read_choice(in, present.size())) + 1;
    read_spread(in, {present.data(), present.size()}, count, 1);
    auto is_present = present.begin();
    for (auto& watermark : list.sources) {
        if (*is_present++ != 0) {
            watermark = Watermark{read_step(in, report.holding.through, origin.slot),
                                  in.number_up_to(stamp_gap_max, count_order(list.base))};
        }
    }
    for (auto& held : list.held) {
        if (*is_present++ != 0) {
            held = read_step(in, report.commit_point.through, origin.slot);
        }
    }
    return list;
}

}  // namespace emberline
