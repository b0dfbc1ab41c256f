#include "core/transport/collect/width_gauge.h"

#include <utility>

namespace emberline {

namespace {
// Time for a distance that counted up in a cut to fall again.
constexpr Stamp spell_min = std::chrono::seconds{60} / stamp_tick;
constexpr Stamp spell_per_hop = std::chrono::seconds{1} / stamp_tick;
// The first way that is heard of may be twice as long as the best.
constexpr Stamp detour_time = std::chrono::seconds{8} / stamp_tick;
}  // namespace

Farthest WidthGauge::measure(Stamp now, std::span<const Sample> samples) {
    const auto before = std::exchange(spells_, {});
    spells_.reserve(samples.size());
    Farthest farthest;
    for (const auto& [target, hops, lived_at] : samples) {
        const auto known = before.find(target);
        Spell spell = known == before.end() ? Spell{now, hops} : known->second;
        spell.least = std::min(spell.least, hops);
        if (lived_at >= spell.since + std::max(spell_min, spell_per_hop * static_cast<Stamp>(spell.least))) {
            spell = {now, hops, spell.least};
        }
        farthest.living = std::max(farthest.living, spell.least_before.value_or(0));
        const std::size_t first = now >= spell.since + detour_time ? spell.least : 0;
        farthest.presumed = std::max(farthest.presumed, spell.least_before.value_or(first));
        spells_.emplace(target, spell);
    }
    return farthest;
}

}  // namespace emberline
