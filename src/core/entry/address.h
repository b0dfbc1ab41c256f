// Whom and what an entry names: units, a zone, a subject. docs/maintainers/disk.md has the layout of those
// fields.
#pragma once

#include "core/base/bits.h"
#include "core/entry/entry.h"
#include "core/port/former_roster.h"

namespace emberline {

// Anything that an entry can name. A unit's key is its id.
enum class NameKey : std::uint32_t {};

constexpr NameKey unit_key(NodeId unit) {
    return NameKey{static_cast<std::uint32_t>(unit)};
}
[[nodiscard]] NameKey zone_key(NameCode zone);
[[nodiscard]] NameKey subject_key(NameCode subject);
[[nodiscard]] NameCode code_of(std::string_view name);

inline constexpr std::size_t quiet_zones_max = few_targets_max * zones_per_unit_max;
inline constexpr std::size_t passed_by_max = 220;  // the longest command has room for these
inline constexpr std::size_t overtaken_max = 64;   // or for these
inline constexpr std::size_t listed_zones_max = targets_max;
// Stands first in a list that had no room for all its zones. No zone in a list can have a comma.
inline constexpr std::string_view unlisted_zones = ",";
inline constexpr std::size_t entry_keys_max = targets_max + listed_zones_max + 1;

[[nodiscard]] std::vector<NameKey> keys_named(const Entry& entry);
// Those that no entry may have named since its condition's index.
[[nodiscard]] std::vector<NameKey> keys_watched(const Entry& entry);
// Those by which an entry can reach that unit with that label.
[[nodiscard]] std::vector<NameKey> keys_of(const UnitLabel& unit);

// The units that a zone's entry is for, as far as those spells tell. Rising.
[[nodiscard]] std::vector<NodeId> members_by(std::span<const ZoneSpell> spells, const Entry& entry);

// Why its zone, subject or condition cannot travel, in words; nothing if they can.
[[nodiscard]] std::optional<std::string> address_fault(const Entry& entry);

// The zone of an entry that has no targets, or the quiet zones of one that has, and the marks of either.
template <typename Io, typename Command>
void code_zones(Io& io, Command& entry);  // as in two_way.h

}  // namespace emberline
