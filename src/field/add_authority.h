#pragma once

#include "field/provision.h"

namespace emberline {

// Gives the folder's mesh, which must have none, an authority, and each bundle there its credentials and a
// read-only token. `tell` gets the nodes whose bundles were no longer in the folder, and are written anew.
// Until it has returned, a later run finishes this one, with the same authority.
void add_authority(const Roster& roster, const std::filesystem::path& folder, bool demands_proof,
                   const BundleProgress& progress, const std::function<void(const std::set<NodeId>&)>& tell);

}  // namespace emberline
