#include "core/transport/collect/width_gauge.h"

#include <utility>

namespace emberline {

namespace {
// Time for a distance that counted up in a cut to fall again.
constexpr Stamp spell_min = std::chrono::seconds{60} / stamp_tick;
constexpr Stamp spell_per_hop = std::chrono::seconds{1} / stamp_tick;
// A flood shows only two thirds of a straight ribbon, which may then not pass for wide, and a spell takes
// minutes. So in a new mesh, where few have died yet, a first way counts too. Long ones read up to a third
// too long.
constexpr Stamp youth = std::chrono::minutes{5} / stamp_tick;
constexpr std::size_t first_way_max = 64;
// The first way that is heard of may be twice as long as the best.
constexpr Stamp detour_time = std::chrono::seconds{8} / stamp_tick;
}  // namespace

std::size_t WidthGauge::measure(Stamp now, std::span<const Sample> samples) {
    const auto before = std::exchange(spells_, {});
    spells_.reserve(samples.size());
    std::size_t farthest = 0;
    for (const auto& [target, hops, lived_at] : samples) {
        const auto known = before.find(target);
        Spell spell = known == before.end() ? Spell{now, hops} : known->second;
        spell.least = std::min(spell.least, hops);
        if (lived_at >= spell.since + std::max(spell_min, spell_per_hop * static_cast<Stamp>(spell.least))) {
            spell = {now, hops, spell.least};
        }
        const bool counts = now < youth && spell.least_before == 0 && now >= spell.since + detour_time;
        farthest = std::max(farthest, counts ? std::min(spell.least, first_way_max) : spell.least_before);
        spells_.emplace(target, spell);
    }
    return farthest;
}

}  // namespace emberline
