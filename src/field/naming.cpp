#include "field/naming.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "core/base/require.h"
#include "core/base/short_text.h"
#include "core/entry/label_codec.h"
#include "field/look_alikes.h"
#include "table/text.h"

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

void refuse_new_namesakes(const Directory& directory, const Directory& before, const Roster& roster,
                          std::span<const NodeId> fixed) {
    constexpr std::string_view nameless = "node-";
    for (const UnitLabel& unit : directory.units) {
        const std::string plain = plain_name(unit.name);
        if (!plain.starts_with(nameless) || plain == plain_name(before.label_of(unit.id).name)) {
            continue;
        }
        const NodeId other{parse_number<std::uint16_t>(plain.substr(nameless.size())).value_or(0)};
        if (directory.label_of(other).name.empty() &&
            (roster.find(other) != nullptr || std::ranges::binary_search(fixed, other))) {
            throw InputError(
                fmt::format("node {} cannot be called {}: that is how node {} is shown, which has no name",
                            fmt::underlying(unit.id), in_quotes(unit.name), fmt::underlying(other)));
        }
    }
}

}  // namespace

Naming name_units(const Directory& before, const Roster& roster, std::span<const NodeId> fixed) {
    Naming naming = merged(before, roster, fixed);
    refuse_new_namesakes(naming.directory, before, roster, fixed);
    refuse_look_alikes(naming.directory, before);
    return naming;
}

}  // namespace emberline
