#include "field/naming.h"

#include <chrono>
#include <map>
#include <set>

#include "bundle/secrets.h"
#include "core/base/short_text.h"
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
        const UnitLabel wanted{unit.id, has_name ? unit.label.name : old.name,
                               roster.has_zones ? zones_as_before(unit.label.zones, old) : old.zones,
                               unit.label.place ? unit.label.place : old.place};
        if (wanted != old && std::ranges::binary_search(fixed, unit.id)) {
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

// A restored register would count a revision a second time, so they follow the clock where it allows. Where
// it is behind, a copy leaps past what its original may have counted, and by chance apart from other copies.
void revise(Directory& directory, const Directory& before, bool outdates_all, bool is_copy) {
    using namespace std::chrono;
    constexpr sys_days first_day = 2025y / January / 1;
    constexpr std::int64_t clock_max = std::numeric_limits<std::int32_t>::max();
    constexpr std::int64_t quick_changes_max = 60;  // several in a second take the count past a true clock
    constexpr std::uint32_t leap_min = 1U << 10U;
    constexpr std::uint32_t leap_spread = 1U << 16U;
    const std::int64_t now = floor<seconds>(system_clock::now() - first_day).count();
    directory.revise_from(before);
    if (outdates_all) {
        directory.revision = directory.names_revision = before.revision + 1;
    }
    if (directory.revision == before.revision) {
        return;
    }
    const bool moves_name = directory.names_revision == directory.revision;
    if (now > directory.revision && now < clock_max) {
        directory.revision = static_cast<std::uint32_t>(now);
    } else if (is_copy && (now + quick_changes_max < directory.revision || now >= clock_max)) {
        directory.revision += leap_min + static_cast<std::uint32_t>(fresh_number() % leap_spread);
    }
    directory.names_revision = moves_name ? directory.revision : directory.names_revision;
}

bool contradicts(const Roster& roster, const Directory& directory) {
    Directory wanted = merged(directory, roster, {}).directory;
    wanted.revise_from(directory);
    return wanted.revision != directory.revision;
}

}  // namespace emberline
