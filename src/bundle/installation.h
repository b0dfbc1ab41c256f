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

// Whether `folder` holds a bundle of the same mesh as `source`.
[[nodiscard]] bool is_in_mesh_of(const std::filesystem::path& source, const std::filesystem::path& folder);
[[nodiscard]] bool is_in_predecessor_of(const std::filesystem::path& source,
                                        const std::filesystem::path& folder);

// Whose log is in `data`. That folder says so itself; the bundle in `folder` is asked only if its seal is
// lost. Nothing if it has no log. Throws InputError if neither can tell.
[[nodiscard]] std::optional<NodeConfig> owner_of_data(const std::filesystem::path& data,
                                                      const std::filesystem::path& folder);

// Moves a stopped node's data to a folder beside, and gives that. Nothing if it cannot, as with a mount
// point.
std::optional<std::filesystem::path> keep_other_data(const std::filesystem::path& data,
                                                     const NodeConfig& owner);
// Those that keep_other_data() has made, and nobody has moved since.
[[nodiscard]] std::vector<std::filesystem::path> kept_data_folders(const std::filesystem::path& data);

}  // namespace emberline
