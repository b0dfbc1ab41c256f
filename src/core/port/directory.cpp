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
    Directory own{.revision = revision};
    UnitLabel label = label_of(id);
    label.place.reset();
    own.add(std::move(label));
    return own;
}

}  // namespace emberline
