// Units' names, zones and places, from the roster.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/base/types.h"

namespace emberline {

inline constexpr std::size_t zones_per_unit_max = 8;
inline constexpr std::size_t unit_name_bytes_max = 64;
inline constexpr std::string_view zone_prefix = "zone:";  // where a target may be a unit or a zone

// WGS 84.
struct Degrees {
    double latitude = 0;
    double longitude = 0;
    bool operator==(const Degrees&) const = default;
};

struct UnitLabel {
    NodeId id{};
    std::string name;  // as the roster spells it; empty if it has none
    std::vector<std::string>
        zones;                     // as plain_name() spells them, or former_name() in an older bundle; rising
    std::optional<Degrees> place;  // for maps; only consoles are told
    std::string kind;              // a short text, such as "gate"; empty if the roster does not say
    bool operator==(const UnitLabel&) const = default;
};

// Every spelling under which a command reaches the unit's zones, rising.
[[nodiscard]] std::vector<std::string> zone_spellings(const UnitLabel& unit);

// A console's has every unit with a name, a zone or a place, and a relay's only itself.
struct Directory {
    std::vector<UnitLabel> units;  // by rising id
    // Not 0 if an earlier release had changed the roster, by carrying bundles around.
    std::uint32_t revision = 0;

    // Takes units by rising id, and skips one with nothing but its id.
    void add(UnitLabel unit);
    // A unit that is not listed has no name and no zone.
    [[nodiscard]] UnitLabel label_of(NodeId id) const;
    // Its name, or else "node 7".
    [[nodiscard]] std::string name_of(NodeId id) const;
    // Both are rising. A roster may give several units one name.
    [[nodiscard]] std::vector<NodeId> called(std::string_view name) const;
    [[nodiscard]] std::vector<NodeId> members_of(std::string_view zone) const;
    // What that node is told.
    [[nodiscard]] Directory share_of(NodeId id, Role role) const;
    bool operator==(const Directory&) const = default;
};

}  // namespace emberline
