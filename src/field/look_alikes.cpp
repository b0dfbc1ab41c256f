#include "field/look_alikes.h"

#include <fmt/core.h>

#include <map>

#include "core/base/require.h"
#include "core/base/short_text.h"
#include "table/text.h"

namespace emberline {
namespace {

using Spellings = std::map<std::string, NodeId>;  // with a unit that has each

Spellings zones_in(const Directory& directory) {
    Spellings zones;
    for (const UnitLabel& unit : directory.units) {
        for (const std::string& zone : unit.zones) {
            zones.try_emplace(plain_name(zone), unit.id);
        }
    }
    return zones;
}

Spellings names_in(const Directory& directory) {
    Spellings names;
    for (const UnitLabel& unit : directory.units) {
        names.try_emplace(plain_name(unit.name), unit.id);
    }
    names.erase("");
    return names;
}

void refuse(std::string_view kind, const Spellings& spellings, const Spellings& before) {
    std::map<std::string, std::vector<std::string>> by_skeleton;
    for (const auto& [spelling, unit] : spellings) {
        std::vector<std::string>& alike = by_skeleton[name_skeleton(spelling)];
        for (const std::string& other : alike) {
            if (!before.contains(spelling) || !before.contains(other)) {
                throw InputError(
                    fmt::format("the {0} {1} of node {2} and the {0} {3} of node {4} look like one, but a "
                                "command would tell them apart. Spell them alike, or further apart",
                                kind, in_quotes(other), static_cast<unsigned>(spellings.at(other)),
                                in_quotes(spelling), static_cast<unsigned>(unit)));
            }
        }
        alike.push_back(spelling);
    }
}

}  // namespace

void refuse_look_alikes(const Directory& directory, const Directory& before) {
    refuse("zone", zones_in(directory), zones_in(before));
    refuse("name", names_in(directory), names_in(before));
}

}  // namespace emberline
