#include "field/add_authority.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "bundle/secrets.h"
#include "core/base/require.h"
#include "field/bundle_maker.h"
#include "field/naming.h"
#include "field/unfinished_note.h"

namespace emberline {

// The register comes first, so no bundle ever has the keys of an authority that was not saved.
void add_authority(const Roster& roster, const std::filesystem::path& folder, bool demands_proof,
                   const BundleProgress& progress, const std::function<void(const std::set<NodeId>&)>& tell) {
    const RegisterLock lock{folder};
    const Authority fresh{.secret = fresh_key<AuthoritySecret>(), .policy = {demands_proof, true}};
    Register known = read_register(folder, fresh);
    const bool had_one = known.authority != fresh;
    const UnfinishedNote unfinished{folder, "add-authority"};
    const nlohmann::json note = unfinished.read();
    if (had_one && note.empty()) {
        throw InputError(fmt::format("the mesh in {} has its authority key already", folder.string()));
    }
    std::set<NodeId> missing = note.value("missing", std::set<NodeId>{});
    std::vector<NodeId> ids;
    for (const auto& [id, role] : known.roles) {
        if (known.history.revoked.contains(id)) {
            continue;
        }
        ids.push_back(id);
        const std::optional<Bundle> old = find_bundle(bundle_folder(folder, id));
        if (!old) {
            missing.insert(id);
        } else if (!old->config.credentials.empty() && !had_one) {
            throw InputError(fmt::format(
                "{} has an authority key already, so this {} is a copy from before: use a later one",
                bundle_folder(folder, id).string(), register_file));
        }
    }
    unfinished.write({{"missing", missing}});
    if (!had_one) {
        // Release 1.0.0 had no names, so no entry's meaning depends on them.
        if (known.names == Directory{}) {
            known.names = name_units({}, roster, {}).directory;
            std::erase_if(known.names.units,
                          [&](const UnitLabel& unit) { return !known.roles.contains(unit.id); });
            known.fix_founding_roster();
        }
        known.renews_consoles = false;
        lock.write(known);
    }
    const BundleMaker maker{known};
    for (std::size_t written = 0; const NodeId id : ids) {
        update_bundle(bundle_folder(folder, id), maker.renewed_bundle(id, bundle_folder(folder, id)));
        progress(++written, ids.size());
    }
    tell(missing);
    unfinished.remove();
}

}  // namespace emberline
