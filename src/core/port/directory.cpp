#include "core/port/directory.h"

#include <fmt/format.h>

#include <set>

#include "core/base/short_text.h"

namespace emberline {

std::vector<std::string> zone_spellings(const UnitLabel& unit) {
    std::set<std::string> zones{unit.zones.begin(), unit.zones.end()};
    std::ranges::transform(unit.zones, std::inserter(zones, zones.end()), plain_name);
    return {zones.begin(), zones.end()};
}

// A console may have any earlier roster, so a name counts as soon as it is free, and not once it is taken.
// A name that is new cannot mislead, since a console refuses one that it does not know.
void Directory::revise_from(const Directory& before) {
    std::set<std::string> names;
    bool moves_name = false;
    bool moves_zone = false;
    for (const UnitLabel& old : before.units) {
        const UnitLabel unit = label_of(old.id);
        names.insert(plain_name(old.name));
        moves_name = moves_name || (!old.name.empty() && plain_name(unit.name) != plain_name(old.name));
        moves_zone = moves_zone || unit.zones != old.zones;
    }
    for (const UnitLabel& unit : units) {
        const UnitLabel old = before.label_of(unit.id);
        moves_name =
            moves_name || (old.name.empty() && !unit.name.empty() && names.contains(plain_name(unit.name)));
        moves_zone = moves_zone || unit.zones != old.zones;
    }
    revision = before.revision + (moves_name || moves_zone ? 1 : 0);
    names_revision = moves_name ? revision : before.names_revision;
}

void Directory::add(UnitLabel unit) {
    if (unit != UnitLabel{unit.id}) {
        units.push_back(std::move(unit));
    }
}

UnitLabel Directory::label_of(NodeId id) const {
    const auto found = std::ranges::lower_bound(units, id, {}, &UnitLabel::id);
    return found != units.end() && found->id == id ? *found : UnitLabel{id};
}

std::string Directory::name_of(NodeId id) const {
    if (id == no_node) {
        return "any members that this console's outdated roster lacks";
    }
    const std::string name = label_of(id).name;
    return name.empty() ? fmt::format("node {}", fmt::underlying(id)) : name;
}

std::vector<NodeId> Directory::called(std::string_view name) const {
    const std::string wanted = plain_name(name);
    std::vector<NodeId> ids;
    for (const UnitLabel& unit : units) {
        if (!wanted.empty() && plain_name(unit.name) == wanted) {
            ids.push_back(unit.id);
        }
    }
    return ids;
}

std::vector<NodeId> Directory::members_of(std::string_view zone) const {
    const std::string wanted = plain_name(zone);
    std::vector<NodeId> ids;
    for (const UnitLabel& unit : units) {
        if (std::ranges::count(unit.zones, wanted, plain_name) > 0) {
            ids.push_back(unit.id);
        }
    }
    return ids;
}

Directory Directory::share_of(NodeId id, Role role) const {
    if (role == Role::console) {
        return *this;
    }
    Directory own{.revision = revision, .names_revision = names_revision};
    UnitLabel label = label_of(id);
    label.place.reset();
    own.add(std::move(label));
    if (revision == 0) {
        own.first_zones.emplace();
        for (const UnitLabel& unit : units) {
            if (unit.id != id && !unit.zones.empty()) {
                own.first_zones->push_back({.id = unit.id, .zones = unit.zones});
            }
        }
    }
    return own;
}

}  // namespace emberline
