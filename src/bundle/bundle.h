// A bundle is the folder that provisioning writes for one node. Only its owner can read it.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "core/port/config.h"

namespace emberline {

inline constexpr std::string_view bundle_config_file = "node.json";
inline constexpr std::string_view bundle_token_file = "api-token";  // the token alone, for clients
inline constexpr std::string_view bundle_read_token_file = "read-token";
inline constexpr std::string_view bundle_founder_file = "founder-entry";

inline constexpr int slowdown_max = 1000;  // a slot of nine seconds, for 300 bits a second

struct Bundle {
    NodeConfig config;
    std::string api_token;
    std::string read_token;             // only reads; a bundle of release 1.0.0 has none
    bool founder_entry = false;         // only in a founder's first bundle, until its first start
    std::optional<MeshId> predecessor;  // the mesh whose log is config.inheritance
};

// Creates `folder`, and syncs it. Any founder's entry there is replaced by what `bundle` says.
void write_bundle(const std::filesystem::path& folder, const Bundle& bundle);
// The same, but it leaves the founder's entry as it is.
void update_bundle(const std::filesystem::path& folder, const Bundle& bundle);
// Throws InputError if the file holds no token that a client could send.
[[nodiscard]] std::string read_token(const std::filesystem::path& path);
// Throws InputError if it is missing or damaged.
[[nodiscard]] Bundle read_bundle(const std::filesystem::path& folder);
// The same for `node.json` alone, which has no names and no tokens.
[[nodiscard]] Bundle read_bundle_config(const std::filesystem::path& folder);
// Nothing in that case.
[[nodiscard]] std::optional<Bundle> find_bundle(const std::filesystem::path& folder);

// Removes the entry, and syncs.
void spend_founder_entry(const std::filesystem::path& folder);

// Copies a bundle to the folder that the node will read, for the owner of that folder's parent. A founder's
// entry is moved, not copied, so installing from the same source again makes no second founder. A token that
// was changed on the unit stays. Throws InputError if the unit has a bundle with later keys.
Bundle install_bundle(const std::filesystem::path& source, const std::filesystem::path& folder);

}  // namespace emberline
