#include "field/naming.h"

#include <map>
#include <set>

#include "core/base/short_text.h"
#include "core/service/admin/label_codec.h"
#include "field/look_alikes.h"

namespace emberline {
namespace {

std::vector<std::string> shared_names(const Directory& directory) {
    std::map<std::string, int> uses;
    std::vector<std::string> shared;
    for (const UnitLabel& unit : directory.units) {
        if (!unit.name.empty() && ++uses[plain_name(unit.name)] == 2) {
            shared.push_back(unit.name);
        }
    }
    return shared;
}

// An earlier release folded fewer letters. Its spelling stays, since commands in the log have it.
std::vector<std::string> zones_as_before(const std::vector<std::string>& zones, const UnitLabel& old) {
    std::set<std::string> folded;
    std::ranges::transform(old.zones, std::inserter(folded, folded.end()), plain_name);
    return std::ranges::equal(zones, folded) ? old.zones : zones;
}

Naming merged(const Directory& before, const Roster& roster, std::span<const NodeId> fixed) {
    Naming naming;
    std::map<NodeId, UnitLabel> labels;
    for (const UnitLabel& unit : before.units) {
        labels[unit.id] = unit;
    }
    for (const Unit& unit : roster.units) {
        const UnitLabel old = before.label_of(unit.id);
        const bool has_name =
            roster.has_names && std::ranges::count(roster.lines_of_unfit_names, unit.line) == 0;
        UnitLabel wanted{unit.id, has_name ? unit.label.name : old.name,
                         roster.has_zones ? zones_as_before(unit.label.zones, old) : old.zones,
                         unit.label.place ? unit.label.place : old.place,
                         roster.has_kinds ? unit.label.kind : old.kind};
        if (wanted.zones.empty() && roster.has_kinds &&
            (wanted.kind == "relay" || wanted.kind == "console")) {
            wanted.kind.clear();  // only in a zone does it say more than the role: that it owes no report
        }
        if (std::ranges::binary_search(fixed, unit.id) && as_recorded(wanted) != as_recorded(old)) {
            naming.kept.push_back(unit.id);
        } else {
            labels[unit.id] = wanted;
        }
    }
    for (auto& [id, label] : labels) {
        naming.directory.add(std::move(label));
    }
    naming.shared = shared_names(naming.directory);
    return naming;
}

}  // namespace

Naming name_units(const Directory& before, const Roster& roster, std::span<const NodeId> fixed) {
    Naming naming = merged(before, roster, fixed);
    refuse_look_alikes(naming.directory, before);
    return naming;
}

}  // namespace emberline
