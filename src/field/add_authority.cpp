#include "field/add_authority.h"

#include <fmt/core.h>

#include "bundle/secrets.h"
#include "core/base/require.h"

namespace emberline {

// The register comes last, so an interrupted run can be run again.
std::vector<NodeId> add_authority(const std::filesystem::path& folder, bool demands_proof,
                                  const BundleProgress& progress) {
    Register known = read_register(folder);
    if (known.authority) {
        throw InputError(fmt::format("the mesh in {} has its authority key already", folder.string()));
    }
    std::vector<Bundle> bundles;
    std::vector<NodeId> missing;
    for (const auto& [id, role] : known.roles) {
        if (exists(bundle_folder(folder, id) / bundle_config_file)) {
            bundles.push_back(read_bundle(bundle_folder(folder, id)));
        } else {
            // Not as a replacement, whose order would change the key before every unit can follow.
            bundles.push_back(blank_bundle(known, known.roles, id));
            missing.push_back(id);
        }
    }
    known.authority = {.secret = fresh_key<AuthoritySecret>(), .policy = {demands_proof, true}};
    const CredentialIssuer issuer{*known.authority, known.roles};
    for (std::size_t written = 0; Bundle & bundle : bundles) {
        bundle.config.credentials = issuer.credentials_for(bundle.config.id);
        bundle.read_token = bundle.read_token.empty() ? fresh_token() : bundle.read_token;
        write_bundle(bundle_folder(folder, bundle.config.id), bundle);
        progress(++written, bundles.size());
    }
    write_register(folder, known);
    return missing;
}

}  // namespace emberline
