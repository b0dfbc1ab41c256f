// What `emberline install` does before install_bundle().
#pragma once

#include "bundle/bundle.h"

namespace emberline {

// Throws InputError if a copy has lost or spoilt a file without which the node would still start.
void require_whole_bundle(const std::filesystem::path& source);

// The old node's data folder can be read only with its bundle. So if `folder` holds another node's than
// `source`, this moves it to a folder beside, and gives that.
std::optional<std::filesystem::path> keep_other_bundle(const std::filesystem::path& source,
                                                       const std::filesystem::path& folder);

// Whether the bundle in `folder` is of the mesh that `next` succeeds.
[[nodiscard]] bool holds_predecessor(const std::filesystem::path& folder, const Bundle& next);

}  // namespace emberline
