#include "field/add_authority.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "bundle/secrets.h"
#include "core/base/require.h"
#include "field/bundle_maker.h"
#include "field/unfinished_note.h"

namespace emberline {

// The register comes first, so no bundle ever has the keys of an authority that was not saved.
void add_authority(const std::filesystem::path& folder, bool demands_proof, const BundleProgress& progress,
                   const std::function<void(const std::set<NodeId>&)>& tell) {
    const RegisterLock lock{folder};
    const Authority fresh{.secret = fresh_key<AuthoritySecret>(), .policy = {demands_proof, true}};
    const Register known = read_register(folder, fresh);
    const bool had_one = known.authority != fresh;
    const UnfinishedNote unfinished{folder, "add-authority"};
    const nlohmann::json note = unfinished.read();
    if (had_one && note.empty()) {
        throw InputError(fmt::format("the mesh in {} has its authority key already", folder.string()));
    }
    std::set<NodeId> missing = note.value("missing", std::set<NodeId>{});
    std::map<NodeId, std::optional<Bundle>> bundles;
    for (const auto& [id, role] : known.roles) {
        if (known.history.revoked.contains(id)) {
            continue;
        }
        const std::optional<Bundle>& old = bundles[id] = find_bundle(bundle_folder(folder, id));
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
        lock.write(known);
    }
    const BundleMaker maker{known};
    for (std::size_t written = 0; const auto& [id, old] : bundles) {
        Bundle bundle = maker.new_bundle(id);
        if (old) {
            bundle.api_token = old->api_token;
            bundle.read_token = old->read_token.empty() ? bundle.read_token : old->read_token;
        }
        update_bundle(bundle_folder(folder, id), bundle);
        progress(++written, bundles.size());
    }
    tell(missing);
    unfinished.remove();
}

}  // namespace emberline
