#include "core/port/directory.h"

#include <fmt/format.h>

#include "core/base/short_text.h"

namespace emberline {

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
    std::vector<NodeId> ids;
    for (const UnitLabel& unit : units) {
        if (std::ranges::find(unit.zones, zone) != unit.zones.end()) {
            ids.push_back(unit.id);
        }
    }
    return ids;
}

Directory Directory::share_of(NodeId id, Role role) const {
    if (role == Role::console) {
        return *this;
    }
    Directory own;
    UnitLabel label = label_of(id);
    label.place.reset();
    own.add(std::move(label));
    own.revision = own.units.empty() ? 0 : revision;
    return own;
}

}  // namespace emberline
