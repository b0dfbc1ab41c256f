#include "field/provision.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "bundle/founder_entry.h"
#include "bundle/secrets.h"
#include "core/base/names.h"
#include "core/base/require.h"
#include "core/service/command/topics.h"
#include "field/bundle_maker.h"
#include "field/founders.h"
#include "field/founding_folder.h"
#include "field/migrate/former_register.h"
#include "field/naming.h"
#include "field/roster_records.h"
#include "scenario/provisioning.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

bool contains(std::span<const NodeId> ids, NodeId id) {
    return std::ranges::find(ids, id) != ids.end();
}

void require_on_roster(const Roster& roster, std::span<const NodeId> ids) {
    for (const NodeId id : ids) {
        if (roster.find(id) == nullptr) {
            throw InputError(fmt::format("node {} is not in {}", fmt::underlying(id), roster.path.string()));
        }
    }
}

// Only the first bundles can found a mesh, and no copy of the folder can tell whether they have been used.
void require_founders_left(const Register& known, std::span<const NodeId> replace, const fs::path& folder) {
    const std::vector<NodeId> founders = founders_of(known.mesh.config);
    const auto loses_entry = [&](NodeId id) {
        return contains(replace, id) && exists(bundle_folder(folder, id) / bundle_founder_file);
    };
    const auto lost = static_cast<std::size_t>(std::ranges::count_if(founders, [&](NodeId id) {
        return loses_entry(id) || was_founder_entry_discarded(bundle_folder(folder, id));
    }));
    if (2 * lost >= founders.size() && known.history.confirmed == 0 && known.history.readers.empty() &&
        std::ranges::any_of(founders, loses_entry)) {
        throw InputError(fmt::format(
            "half of the founders would be replaced without having been installed from {0}, so the mesh "
            "could never begin. If it has not begun, provision it anew, into another folder. If it has, "
            "delete {0}/*/{1}, "
            "and run this again",
            folder.string(), bundle_founder_file));
    }
}

// The roster's units that need a bundle: the new, and those to replace.
std::vector<Unit> units_to_enrol(const Register& known, const Roster& roster, std::span<const NodeId> replace,
                                 const fs::path& folder) {
    require_on_roster(roster, replace);
    require_founders_left(known, replace, folder);
    auto consoles = static_cast<std::size_t>(std::ranges::count_if(known.roles, [&](const auto& unit) {
        return unit.second == Role::console && !known.retired.contains(unit.first) &&
               !contains(replace, unit.first);
    }));
    std::vector<Unit> units;
    for (const Unit& unit : roster.units) {
        const auto registered = known.roles.find(unit.id);
        if (registered == known.roles.end() || contains(replace, unit.id)) {
            units.push_back(unit);
            if (unit.role == Role::console && ++consoles > roster_consoles_max) {
                roster.fail(
                    unit, fmt::format("is one console too many: a mesh has at most {}, so --retire one first",
                                      roster_consoles_max));
            }
        } else if (registered->second != unit.role) {
            roster.fail(unit, fmt::format("was provisioned as a {}; to change that, add --replace {}",
                                          role_name(registered->second), fmt::underlying(unit.id)));
        }
    }
    return units;
}

bool was_ever_retired(const AdminHistory& history, NodeId id) {
    return std::ranges::any_of(history.orders, [id](const Bytes& order) {
        return read_order_as<UnitRecord>(order).value().retired.contains(id);
    });
}

void enrol_unit(const Unit& unit, Register& known) {
    const bool is_new = !known.roles.contains(unit.id) || known.untold.added.contains(unit.id);
    (is_new ? known.untold.added : known.untold.replaced).insert(unit.id);
    const bool is_first = !known.roles.contains(unit.id) || known.retired.contains(unit.id);
    if (known.retired.erase(unit.id) > 0) {
        known.returning.insert(unit.id);
    }
    const bool has_founding_label =
        known.is_founding_unit(unit.id) && !was_ever_retired(known.history, unit.id);
    const auto label = has_founding_label ? std::nullopt : std::optional{known.names.label_of(unit.id)};
    enrol(unit.id, unit.role, label, fresh_number(), known.authority, known.roles, known.history);
    if (is_first) {
        known.first_enrolments[unit.id] = known.history.enrolments.at(unit.id);
    }
}

// A console that is yet to be installed then misses an added unit that never comes on. No entry's meaning
// depends on this list.
void list_units_for_consoles(const Register& known, const fs::path& folder) {
    for (const auto& [id, role] : known.roles) {
        std::optional<Bundle> bundle =
            role == Role::console ? find_bundle(bundle_folder(folder, id)) : std::nullopt;
        if (bundle && bundle->config.mesh == known.mesh.config.mesh) {
            std::vector<NodeId> ids;
            std::ranges::set_union(bundle->config.roster, known.ids(), std::back_inserter(ids));
            if (std::exchange(bundle->config.roster, ids) != ids) {
                update_bundle(bundle_folder(folder, id), *bundle);
            }
        }
    }
}

Naming enrol_units(const Roster& roster, std::span<const NodeId> replace, const fs::path& folder,
                   Register& known) {
    const std::vector<Unit> units = units_to_enrol(known, roster, replace, folder);

    // Any id's first enrolment may be in the log, and a later one's label then counts for nothing.
    Naming naming = name_units(known.names, roster, known.ids());
    known.names = std::move(naming.directory);
    std::erase_if(naming.shared, [&](const std::string& name) { return known.called(name).size() < 2; });
    for (const Unit& unit : units) {
        enrol_unit(unit, known);
    }
    if (known.renews_consoles) {
        note_consoles_to_renew(known, folder);
    }
    return naming;
}

void write_untold_bundles(const Register& known, const fs::path& folder, const BundleProgress& progress) {
    const UntoldBundles& untold = known.untold;
    const BundleMaker maker{known};
    const std::size_t total = untold.added.size() + untold.replaced.size() + untold.renewed.size();
    std::size_t written = 0;
    for (const std::set<NodeId>* const ids : {&untold.added, &untold.replaced, &untold.renewed}) {
        const auto write = ids == &untold.renewed ? update_bundle : write_bundle;
        for (const NodeId id : *ids) {
            write(bundle_folder(folder, id), maker.renewed_bundle(id, bundle_folder(folder, id)));
            progress(++written, total);
        }
    }
}

}  // namespace

fs::path bundle_folder(const fs::path& folder, NodeId id) {
    return folder / std::to_string(fmt::underlying(id));
}

std::vector<NodeId> founders_of(const NodeConfig& mesh) {
    std::vector<NodeId> ids;
    std::ranges::transform(mesh.founders, std::back_inserter(ids), &Founder::node);
    std::ranges::sort(ids);
    return ids;
}

bool holds_mesh(const fs::path& folder) {
    return exists(folder / register_file);
}

std::vector<fs::path> set_untaken_bundles_aside(const Register& known, const fs::path& folder) {
    const auto is_untaken = [&known](const Bytes& order) {
        return read_order_as<UnitRecord>(order) && std::ranges::count(known.history.orders, order) == 0;
    };
    std::vector<fs::path> moved;
    for (const auto& [id, role] : known.roles) {
        const std::optional<Bundle> bundle = find_bundle(bundle_folder(folder, id));
        if (bundle && std::ranges::any_of(bundle->config.orders.open, is_untaken)) {
            moved.push_back(folder / fmt::format("{}-untaken-{:x}", fmt::underlying(id), fresh_number()));
            fs::rename(bundle_folder(folder, id), moved.back());
            sync_folder(folder);
        }
    }
    return moved;
}

Bundle draw_mesh(const Roster& roster, std::span<const NodeId> not_founders, int slowdown) {
    require_on_roster(roster, not_founders);
    if (std::ranges::count(roster.units, Role::console, &Unit::role) == 0) {
        throw InputError(
            fmt::format("{} has no console, so it cannot be a new mesh. To add to a mesh, give the folder "
                        "that holds its {}",
                        roster.path.string(), register_file));
    }
    std::vector<Unit> candidates = roster.units;
    std::erase_if(candidates, [&](const Unit& unit) { return contains(not_founders, unit.id); });
    if (candidates.empty()) {
        throw InputError("no node is left to found the mesh");
    }
    return {.config = {.mesh = MeshId{fresh_number()},
                       .key = fresh_key(),
                       .founders = choose_founders(first_to_land(candidates)),
                       .radio = {.slowdown = slowdown},
                       .nodes_at_founding = roster.units.size()}};
}

Provisioned found_mesh(const Bundle& mesh, const Roster& roster, const fs::path& folder,
                       const BundleProgress& progress, ProofPolicy policy,
                       const std::function<void()>& enclose) {
    const FoundingFolder held{folder};
    Naming naming = name_units({}, roster, {});
    Register known{.mesh = mesh,
                   .authority = Authority{.secret = fresh_key<AuthoritySecret>(), .policy = policy},
                   .names = std::move(naming.directory)};
    for (const Unit& unit : roster.units) {
        known.roles[unit.id] = unit.role;
        known.authority.grouped.insert(unit.id);
    }
    known.fix_founding_roster();
    Provisioned result{.mesh = mesh.config.mesh,
                       .founders = founders_of(mesh.config),
                       .added = known.mesh.config.roster,
                       .registered = known.roles.size(),
                       .shared_names = std::move(naming.shared)};
    const BundleMaker maker{known};
    for (std::size_t written = 0; const Unit& unit : roster.units) {
        Bundle bundle = maker.new_bundle(unit.id);
        bundle.founder_entry = contains(result.founders, unit.id);
        write_bundle(bundle_folder(folder, unit.id), bundle);
        progress(++written, roster.units.size());
    }
    if (enclose) {
        enclose();
    }
    held.finish(known);
    return result;
}

void require_extensible(const Roster& roster, std::span<const NodeId> replace, const fs::path& folder) {
    const Register known = read_register(folder);
    units_to_enrol(known, roster, replace, folder);
    require_retired_rows_kept(roster, replace, known);
}

void require_retired_rows_kept(const Roster& roster, std::span<const NodeId> replace, const Register& known) {
    const std::vector<NodeId> retired{known.retired.begin(), known.retired.end()};
    for (const Naming naming = name_units(known.names, roster, retired); const NodeId id : naming.kept) {
        if (!contains(replace, id)) {
            roster.fail(
                *roster.find(id),
                fmt::format("is retired, and in no zone; delete its row, give a new unit an unused id, "
                            "or add --replace {} and a console",
                            fmt::underlying(id)));
        }
    }
}

std::vector<NodeId> unawaited_units(const Roster& roster, std::span<const NodeId> replace,
                                    const fs::path& folder) {
    Register known = read_register(folder);
    const std::vector<NodeId> before = pending_members(roster, known);
    enrol_units(roster, replace, folder, known);
    std::vector<NodeId> ids;
    std::ranges::set_difference(pending_members(roster, known), before, std::back_inserter(ids));
    std::erase_if(ids, [&](NodeId id) {
        const std::string kind = known.names.label_of(id).kind;
        return topics_of_kind(kind).empty() && !has_topic(kind, gate_topic);
    });
    return ids;
}

void register_units(const Roster& roster, std::span<const NodeId> replace, const fs::path& folder) {
    const RegisterLock lock{folder};
    Register known = lock.read();
    enrol_units(roster, replace, folder, known);
    lock.write(known);
}

// The register comes first, so no bundle has a generation that it could give out again.
Provisioned extend_mesh(const Roster& roster, std::span<const NodeId> replace, const fs::path& folder,
                        const BundleProgress& progress, const std::function<void(const Provisioned&)>& tell) {
    const RegisterLock lock{folder};
    Register known = lock.read();
    Naming naming = enrol_units(roster, replace, folder, known);
    lock.write(known);
    write_untold_bundles(known, folder, progress);
    list_units_for_consoles(known, folder);

    const UntoldBundles told = std::exchange(known.untold, {});
    Provisioned result{.mesh = known.mesh.config.mesh,
                       .founders = founders_of(known.mesh.config),
                       .added = {told.added.begin(), told.added.end()},
                       .replaced = {told.replaced.begin(), told.replaced.end()},
                       .pending = pending_members(roster, known),
                       .registered = known.roles.size() - known.retired.size(),
                       .to_install = {told.renewed.begin(), told.renewed.end()},
                       .new_tokens = {told.new_tokens.begin(), told.new_tokens.end()},
                       .not_renamed = std::move(naming.kept),
                       .shared_names = std::move(naming.shared)};
    for (const Unit& unit : roster.units) {
        if (!told.added.contains(unit.id) && !told.replaced.contains(unit.id)) {
            result.skipped.push_back(unit.id);
        }
    }
    if (tell) {
        tell(result);
    }
    // The keys that an open order brings are still left out.
    known.renews_consoles =
        known.renews_consoles && !voided_after(known.history, known.history.confirmed).empty();
    lock.write(known);
    return result;
}

}  // namespace emberline
