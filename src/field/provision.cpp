#include "field/provision.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "bundle/founder_entry.h"
#include "bundle/names_file.h"
#include "bundle/secrets.h"
#include "core/base/names.h"
#include "core/base/require.h"
#include "field/bundle_maker.h"
#include "field/founders.h"
#include "field/founding_folder.h"
#include "field/naming.h"
#include "field/unfinished_note.h"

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

// A console may have been stolen, so its replacement always voids it. A relay has no way to bring an order to
// the mesh, so its replacement gets the same keys unless `emberline revoke` has voided them.
// A console's id that is revoked is voided again: a restored register may not know of a spare made since.
UnitChange change_for(const Register& known, std::span<const Unit> units) {
    UnitChange change{.salt = fresh_number()};
    for (const Unit& unit : units) {
        change.added[unit.id] = unit.role;
        if (const auto before = known.roles.find(unit.id);
            before != known.roles.end() &&
            (unit.role == Role::console ||
             (before->second == Role::console && !known.history.revoked.contains(unit.id)))) {
            change.replaced.push_back(unit.id);
        }
    }
    return change;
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
    if (2 * lost >= founders.size() && known.history.confirmed == 0 &&
        std::ranges::any_of(founders, loses_entry)) {
        throw InputError(fmt::format(
            "half of the founders would be replaced without having been installed from {0}, so the mesh "
            "could never begin. If it has not begun, provision it anew, into another folder. If it has, "
            "delete {0}/*/{1}, "
            "and run this again",
            folder.string(), bundle_founder_file));
    }
}

// Registers the units, and signs the orders that they need.
Provisioned enrol(Register& known, std::span<const Unit> units) {
    Provisioned result{.mesh = known.mesh.config.mesh, .founders = founders_of(known.mesh.config)};
    const UnitChange change = change_for(known, units);
    result.voided = change.replaced;
    if (std::ranges::count(units, Role::console, &Unit::role) > 0 || !result.voided.empty()) {
        std::ranges::copy_if(voided_after(known.history, known.history.confirmed),
                             std::back_inserter(result.voided_earlier),
                             [&](NodeId id) { return !contains(result.voided, id); });
    }
    for (const Unit& unit : units) {
        const bool is_new = !known.roles.contains(unit.id);
        (is_new ? result.added : result.replaced).push_back(unit.id);
        if (!is_new && !known.history.revoked.contains(unit.id) && !contains(result.voided, unit.id)) {
            result.still_valid.push_back(unit.id);
        }
    }
    if (!known.roles.empty()) {
        order_change(change, known.authority, known.roles, known.history);
    }
    for (const Unit& unit : units) {
        known.roles[unit.id] = unit.role;
        known.may_be_replaced.erase(unit.id);
        known.may_have_moved.erase(unit.id);
    }
    result.registered = known.roles.size();
    return result;
}

// Nodes save air by the mesh's size. It costs a visit to every unit to change that, so small steps do not.
void note_growth(Register& known) {
    std::size_t& planned = known.mesh.config.nodes_at_founding;
    const std::size_t size = known.roles.size();
    if (size >= thrifty_nodes_min && (planned < thrifty_nodes_min || 2 * size >= 3 * planned)) {
        planned = size;
    }
}

// A register that was restored beside later files must not take their names and zones back.
void take_later_names(Register& known, const fs::path& folder) {
    const auto take = [&known](const Directory& names) {
        if (names.revision > known.names.revision) {
            known.names = names;
            known.undisputed_revision.reset();
        }
    };
    for (const auto& [id, role] : known.roles) {
        const auto bundle = role == Role::console ? find_bundle(bundle_folder(folder, id)) : std::nullopt;
        if (bundle && bundle->config.mesh == known.mesh.config.mesh && bundle->config.role == role) {
            take(bundle->config.directory);
        }
    }
    try {
        take(read_names(folder, known.mesh.config.mesh));
    } catch (const InputError&) {  // NOLINT(bugprone-empty-catch): this run writes that file anew
    }
}

// The units for whose names and zones the roster does not speak.
std::vector<NodeId> left_unsaid(const Register& known, const Roster& roster) {
    std::vector<NodeId> ids;
    for (const auto& [id, role] : known.roles) {
        const UnitLabel label = known.names.label_of(id);
        const bool is_said = roster.find(id) != nullptr && (roster.has_names || label.name.empty()) &&
                             (roster.has_zones || label.zones.empty());
        if (!is_said && !known.history.revoked.contains(id)) {
            ids.push_back(id);
        }
    }
    return ids;
}

// Every run leaves the names beside the register, so one that lies alone was brought here too. Only a whole
// roster can vouch for a copy.
bool may_be_old_copy(const Register& known, const Roster& roster, const fs::path& folder) {
    return (known.is_copy || !exists(folder / names_file)) &&
           (!left_unsaid(known, roster).empty() || contradicts(roster, known.names));
}

// If the register may be an old copy, a console that got its names under the newest revision would confirm a
// zone without some members.
void rename_units(Register& known, const Roster& roster, std::span<const NodeId> fixed, bool rename,
                  Provisioned& result) {
    Naming naming = name_units(known.names, roster, rename ? std::span<const NodeId>{} : fixed);
    const std::uint32_t undisputed = known.undisputed_revision.value_or(known.names.revision);
    if (known.may_lack_revisions) {
        result.not_vouched_for = left_unsaid(known, roster);
    }
    const bool ends_doubt = rename && result.not_vouched_for.empty();
    if (rename) {
        known.names.revision = std::max(known.names.revision, std::exchange(known.revision_in_field, 0));
        known.may_have_moved.clear();
    }
    const bool is_copy = known.may_lack_revisions;
    revise(naming.directory, known.names, ends_doubt && std::exchange(known.may_lack_revisions, false),
           is_copy);
    known.names = std::move(naming.directory);
    result.outdates_consoles =
        known.names.revision != undisputed && (known.may_lack_revisions || contradicts(roster, known.names));
    known.undisputed_revision = result.outdates_consoles ? std::optional{undisputed} : std::nullopt;
    result.not_renamed = std::move(naming.kept);
    result.shared_names = std::move(naming.shared);
}

bool tells_the_same(const NodeConfig& one, const NodeConfig& other) {
    return one.directory.units == other.directory.units && one.roster == other.roster &&
           one.nodes_at_founding == other.nodes_at_founding &&
           (one.role == Role::relay || one.directory.revision == other.directory.revision);
}

// The bundles of earlier units that differ now, from the register that was or from what the folder holds.
std::vector<Bundle> changed_bundles(const Register& before, const Register& known, const nlohmann::json& note,
                                    const fs::path& folder, Provisioned& result) {
    const BundleMaker old_maker{before};
    const BundleMaker maker{known};
    const auto untold = note.value("to_install", std::set<NodeId>{});
    // An interrupted run wrote these, perhaps with orders and keys that it never saved.
    auto half_written = note.value("replaced", std::set<NodeId>{});
    half_written.merge(note.value("new_tokens", std::set<NodeId>{}));
    const std::set<NodeId> being_voided = voided_after(known.history, known.history.confirmed);
    std::vector<Bundle> bundles;
    for (const auto& [id, role] : before.roles) {
        std::optional<Bundle> bundle = find_bundle(bundle_folder(folder, id));
        const bool is_revoked = known.history.revoked.contains(id);
        const bool has_keys = bundle && maker.has_present_keys(bundle->config);
        if (contains(result.replaced, id) ||
            (is_revoked && !has_keys && !known.may_be_replaced.contains(id))) {
            continue;
        }
        // An old copy of the folder has the bundle of a console that was replaced since.
        const bool is_void = bundle && voided_after(known.history, bundle->config.orders.count).contains(id);
        if (half_written.contains(id) || ((is_revoked || is_void) && !has_keys)) {
            bundle.reset();
        }
        NodeConfig was{.id = id, .role = role};
        old_maker.bring_up_to_date(was);
        const auto is_behind = [&maker](const NodeConfig& config) {
            NodeConfig now = config;
            maker.bring_up_to_date(now);
            return !tells_the_same(config, now);
        };
        const bool may_have_moved = before.may_have_moved.contains(id) && !known.may_have_moved.contains(id);
        if (!is_behind(was) && !may_have_moved && !untold.contains(id) && !half_written.contains(id) &&
            !(bundle && is_behind(bundle->config))) {
            continue;
        }
        if (!bundle) {
            bundle = maker.stand_in_bundle(id);
            result.new_tokens.push_back(id);
        }
        if (is_revoked || being_voided.contains(id)) {
            result.replacements_only.push_back(id);
        }
        maker.bring_up_to_date(bundle->config);
        bundles.push_back(std::move(*bundle));
        result.to_install.push_back(id);
    }
    return bundles;
}

// Adds what an interrupted run had to tell of the units that `may_be` among them.
void take_over(std::vector<NodeId>& ids, const nlohmann::json& note, const char* field,
               std::span<const NodeId> may_be) {
    std::set<NodeId> all{ids.begin(), ids.end()};
    std::ranges::copy_if(note.value(field, std::vector<NodeId>{}), std::inserter(all, all.end()),
                         [&](NodeId id) { return contains(may_be, id); });
    ids.assign(all.begin(), all.end());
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
                       .founders = choose_founders(candidates),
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
    Provisioned result = enrol(known, roster.units);
    result.shared_names = std::move(naming.shared);
    const BundleMaker maker{known};
    for (std::size_t written = 0; const Unit& unit : roster.units) {
        Bundle bundle = maker.new_bundle(unit.id);
        bundle.founder_entry = contains(result.founders, unit.id);
        write_bundle(bundle_folder(folder, unit.id), bundle);
        progress(++written, roster.units.size());
    }
    write_names(folder, result.mesh, known.names);
    if (enclose) {
        enclose();
    }
    held.finish(known);
    return result;
}

// The register comes last, so an interrupted run registers nothing, and the next does it all again.
Provisioned extend_mesh(const Roster& roster, std::span<const NodeId> replace, const fs::path& folder,
                        const BundleProgress& progress, bool rename,
                        const std::function<void(const Provisioned&)>& tell) {
    require_on_roster(roster, replace);
    const RegisterLock lock{folder};
    const UnfinishedNote unfinished{folder, "provision"};
    const nlohmann::json note = unfinished.read();
    Register before = lock.read();
    // Those of an interrupted run were never the mesh's.
    if (note.empty()) {
        take_later_names(before, folder);
    }
    require_founders_left(before, replace, folder);
    const bool is_copy = may_be_old_copy(before, roster, folder);
    before.may_lack_revisions = before.may_lack_revisions || is_copy;
    before.is_copy = false;
    Register known = before;
    std::vector<Unit> wanted;
    std::vector<NodeId> skipped;
    for (const Unit& unit : roster.units) {
        const auto registered = known.roles.find(unit.id);
        if (registered == known.roles.end() || contains(replace, unit.id)) {
            wanted.push_back(unit);
        } else if (registered->second != unit.role) {
            roster.fail(unit, fmt::format("was provisioned as a {}; to change that, add --replace {}",
                                          role_name(registered->second), fmt::underlying(unit.id)));
        } else {
            skipped.push_back(unit.id);
        }
    }
    Provisioned result = enrol(known, wanted);
    rename_units(known, roster, skipped, rename, result);
    if (!result.added.empty()) {
        note_growth(known);
    }

    const std::vector<Bundle> changed = changed_bundles(before, known, note, folder, result);
    take_over(result.added, note, "added", skipped);
    std::erase_if(skipped, [&](NodeId id) { return contains(result.added, id); });
    result.skipped = std::move(skipped);
    std::set<NodeId> replaced = note.value("replaced", std::set<NodeId>{});
    replaced.insert(result.replaced.begin(), result.replaced.end());
    if (is_copy) {
        lock.write(before);  // for a repeat, which may find the names that this run writes
    }
    unfinished.write({{"to_install", result.to_install},
                      {"new_tokens", result.new_tokens},
                      {"added", result.added},
                      {"replaced", replaced}});

    const BundleMaker maker{known};
    std::size_t written = 0;
    for (const Unit& unit : wanted) {
        Bundle bundle = maker.new_bundle(unit.id);
        result.changes_key =
            result.changes_key || std::ranges::any_of(bundle.config.orders.open, [](const Bytes& order) {
                return read_order_as<KeyPage>(order).has_value();
            });
        write_bundle(bundle_folder(folder, unit.id), bundle);
        progress(++written, wanted.size() + changed.size());
    }
    for (const Bundle& bundle : changed) {
        update_bundle(bundle_folder(folder, bundle.config.id), bundle);
        progress(++written, wanted.size() + changed.size());
    }
    write_names(folder, result.mesh, known.names);
    lock.write(known);
    if (tell) {
        tell(result);
    }
    unfinished.remove();
    return result;
}

}  // namespace emberline
