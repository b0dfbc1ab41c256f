#include "field/provision.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "bundle/private_files.h"
#include "bundle/secrets.h"
#include "core/base/names.h"
#include "core/base/require.h"
#include "field/founders.h"
#include "field/founding_folder.h"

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
UnitChange change_for(const Register& known, std::span<const Unit> units) {
    UnitChange change;
    for (const Unit& unit : units) {
        change.added[unit.id] = unit.role;
        if (const auto before = known.roles.find(unit.id);
            before != known.roles.end() && !known.history.revoked.contains(unit.id) &&
            (before->second == Role::console || unit.role == Role::console)) {
            change.replaced.push_back(unit.id);
        }
    }
    return change;
}

// The register comes last, so an interrupted run registers nothing, and can be run again.
Provisioned issue(Register known, std::span<const Unit> units, const fs::path& folder,
                  const BundleProgress& progress) {
    const bool founding = known.roles.empty();
    Provisioned result{.mesh = known.mesh.config.mesh};
    for (const Founder& founder : known.mesh.config.founders) {
        result.founders.push_back(founder.node);
    }
    std::ranges::sort(result.founders);
    std::map<NodeId, Role> roles = known.roles;
    const std::set<NodeId> revoked = known.history.revoked;
    if (known.authority && !founding) {
        const UnitChange change = change_for(known, units);
        result.voided = change.replaced;
        order_change(change, *known.authority, roles, known.history);
    }
    for (const Unit& unit : units) {
        roles[unit.id] = unit.role;
    }
    const std::optional<CredentialIssuer> issuer =
        known.authority ? std::optional{CredentialIssuer{*known.authority, roles}} : std::nullopt;
    for (const Unit& unit : units) {
        Bundle bundle = blank_bundle(known, roles, unit.id);
        if (issuer) {
            bundle.config.credentials = issuer->credentials_for(unit.id);
        }
        apply_history(known.history, bundle.config);
        bundle.founder_entry = founding && contains(result.founders, unit.id);
        write_bundle(bundle_folder(folder, unit.id), bundle);

        const bool is_new = known.roles.insert_or_assign(unit.id, unit.role).second;
        (is_new ? result.added : result.replaced).push_back(unit.id);
        if (!is_new && !revoked.contains(unit.id) && !contains(result.voided, unit.id)) {
            result.still_valid.push_back(unit.id);
        }
        progress(result.added.size() + result.replaced.size(), units.size());
    }
    write_register(folder, known);
    result.registered = known.roles.size();
    result.roles = known.roles;
    return result;
}

}  // namespace

fs::path bundle_folder(const fs::path& folder, NodeId id) {
    return folder / std::to_string(fmt::underlying(id));
}

Bundle blank_bundle(const Register& known, const std::map<NodeId, Role>& roles, NodeId id) {
    Bundle bundle = known.mesh;
    bundle.config.id = id;
    bundle.config.role = roles.at(id);
    if (bundle.config.role == Role::console) {
        std::ranges::copy(roles | std::views::keys, std::back_inserter(bundle.config.roster));
    }
    bundle.api_token = fresh_token();
    bundle.read_token = fresh_token();
    return bundle;
}

bool holds_mesh(const fs::path& folder) {
    return exists(folder / register_file);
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
                       const BundleProgress& progress, ProofPolicy policy) {
    const FoundingFolder held{folder};
    Provisioned result = issue(
        {.mesh = mesh, .authority = Authority{.secret = fresh_key<AuthoritySecret>(), .policy = policy}},
        roster.units, folder, progress);
    held.finish();
    return result;
}

Provisioned extend_mesh(const Roster& roster, std::span<const NodeId> replace, const fs::path& folder,
                        const BundleProgress& progress) {
    require_on_roster(roster, replace);
    Register known = read_register(folder);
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
    Provisioned result = issue(std::move(known), wanted, folder, progress);
    result.skipped = std::move(skipped);
    return result;
}

}  // namespace emberline
