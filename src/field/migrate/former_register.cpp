#include "field/migrate/former_register.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "bundle/names_file.h"
#include "bundle/secrets.h"
#include "core/base/require.h"
#include "field/bundle_maker.h"
#include "field/naming.h"
#include "field/provision.h"

namespace emberline {

namespace fs = std::filesystem;

// No unit had an enrolment then, so all count as founding ones. A revision that the roster had disputed must
// not reach a console.
void upgrade_register(Register& known, const nlohmann::json& document, const fs::path& folder) {
    if (!document.contains("names")) {
        known.names = read_names(folder, known.mesh.config.mesh);
    }
    known.fix_founding_roster();
    if (document.contains("undisputed_revision")) {
        known.mesh.config.directory.revision =
            std::max(document.at("undisputed_revision").get<std::uint32_t>(), 1U);
    }
    known.renews_consoles = true;
}

// An earlier release gave a console no pair keys for later units, and it can check no receipt without one.
void note_consoles_to_renew(Register& known, const fs::path& folder) {
    const BundleMaker maker{known};
    for (const auto& [id, role] : known.roles) {
        if (role != Role::console || known.history.revoked.contains(id) || known.retired.contains(id) ||
            known.untold.added.contains(id) || known.untold.replaced.contains(id)) {
            continue;
        }
        const std::optional<Bundle> old = find_bundle(bundle_folder(folder, id));
        if (!old || !maker.is_of_latest_unit(old->config)) {
            known.untold.renewed.insert(id);
            known.untold.new_tokens.insert(id);
            continue;
        }
        std::map<NodeId, PairKey> wanted = maker.new_bundle(id).config.credentials.pair_keys;
        std::erase_if(wanted, [&](const auto& pair) {
            return known.history.revoked.contains(pair.first) || !known.is_founding_unit(pair.first);
        });
        if (!std::ranges::includes(old->config.credentials.pair_keys, wanted)) {
            known.untold.renewed.insert(id);
        }
    }
}

// The register comes first, so no bundle ever has the keys of an authority that was not saved.
void add_authority(const Roster& roster, const fs::path& folder, bool demands_proof) {
    const RegisterLock lock{folder};
    const Authority fresh{.secret = fresh_key<AuthoritySecret>(), .policy = {demands_proof, true}};
    Register known = read_register(folder, fresh);
    const bool had_one = known.authority != fresh;
    for (const NodeId id : known.ids()) {
        const std::optional<Bundle> old = find_bundle(bundle_folder(folder, id));
        if (old ? old->config.credentials.empty() : !had_one) {
            known.untold.renewed.insert(id);
        } else if (!had_one) {
            throw InputError(fmt::format(
                "{} has an authority key already, so this {} is a copy from before: use a later one",
                bundle_folder(folder, id).string(), register_file));
        }
        if (!old && !had_one) {
            known.untold.new_tokens.insert(id);
        }
    }
    if (known.untold.renewed.empty()) {
        throw InputError(fmt::format("the mesh in {} has its authority key already", folder.string()));
    }
    // Release 1.0.0 had no names, so no entry's meaning depends on them.
    if (!had_one && known.names == Directory{}) {
        known.names = name_units({}, roster, {}).directory;
        std::erase_if(known.names.units,
                      [&](const UnitLabel& unit) { return !known.roles.contains(unit.id); });
        known.fix_founding_roster();
    }
    known.renews_consoles = known.renews_consoles && had_one;
    lock.write(known);
}

}  // namespace emberline
