#pragma once

#include "field/provision.h"

namespace emberline {

// Gives the folder's mesh, which must have none, an authority, and each bundle there its credentials and a
// read-only token. All else in them stays. Returns the nodes whose bundles were no longer in the folder, and
// are written anew.
std::vector<NodeId> add_authority(const std::filesystem::path& folder, bool demands_proof,
                                  const BundleProgress& progress);

}  // namespace emberline
