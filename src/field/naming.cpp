#include "field/naming.h"

#include <map>
#include <set>

#include "bundle/names_file.h"
#include "core/base/short_text.h"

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

// A console refuses a name or a zone that it does not know, so only those that it knows can mislead it.
bool outdates(const Directory& after, const Directory& before) {
    std::set<std::string> zones;
    std::set<std::string> names;
    for (const UnitLabel& unit : before.units) {
        zones.insert(unit.zones.begin(), unit.zones.end());
        names.insert(plain_name(unit.name));
    }
    return std::ranges::any_of(after.units, [&](const UnitLabel& unit) {
        const UnitLabel old = before.label_of(unit.id);
        const std::string name = plain_name(unit.name);
        const auto joins = [&](const std::string& zone) {
            return zones.contains(zone) && std::ranges::count(old.zones, zone) == 0;
        };
        return std::ranges::any_of(unit.zones, joins) ||
               (!name.empty() && name != plain_name(old.name) && names.contains(name));
    });
}

Directory merge(const Directory& before, const Roster& roster, std::span<const NodeId> fixed,
                Naming& naming) {
    std::map<NodeId, UnitLabel> labels;
    for (const UnitLabel& unit : before.units) {
        labels[unit.id] = unit;
    }
    for (const Unit& unit : roster.units) {
        const UnitLabel old = before.label_of(unit.id);
        const UnitLabel wanted{unit.id, roster.has_names ? unit.label.name : old.name,
                               roster.has_zones ? unit.label.zones : old.zones,
                               unit.label.place ? unit.label.place : old.place};
        if (wanted != old && std::ranges::binary_search(fixed, unit.id)) {
            naming.kept.push_back(unit.id);
        } else {
            labels[unit.id] = wanted;
        }
    }
    Directory directory;
    for (auto& [id, label] : labels) {
        directory.add(std::move(label));
    }
    directory.revision = before.revision + (outdates(directory, before) ? 1 : 0);
    return directory;
}

}  // namespace

Naming name_units(const Roster& roster, const Provisioned& done, bool rename,
                  const std::filesystem::path& folder) {
    Naming naming;
    const Directory directory = merge(read_names(folder, done.mesh), roster,
                                      rename ? std::span<const NodeId>{} : done.skipped, naming);
    naming.shared = shared_names(directory);
    // First, so that an interrupted run is finished by the next, whatever its roster.
    write_names(folder, done.mesh, directory);
    std::set<NodeId> fresh{done.added.begin(), done.added.end()};
    fresh.insert(done.replaced.begin(), done.replaced.end());
    for (const auto& [id, role] : done.roles) {
        const std::filesystem::path bundle = bundle_folder(folder, id);
        if (const Directory share = directory.share_of(id, role);
            exists(bundle) && read_names(bundle, done.mesh).units != share.units) {
            write_names(bundle, done.mesh, share);
            if (!fresh.contains(id)) {
                naming.to_install.push_back(id);
            }
        }
    }
    return naming;
}

}  // namespace emberline
