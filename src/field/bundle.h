// A bundle is the folder that provisioning writes for one node. Only its owner can read it.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "core/base/config.h"

namespace emberline {

inline constexpr std::string_view bundle_config_file = "node.json";
inline constexpr std::string_view bundle_token_file = "api-token";  // the token alone, for clients
inline constexpr std::string_view bundle_founder_file = "founder-entry";

// The log that a successor mesh starts from.
struct Predecessor {
    MeshId mesh{};
    LogIndex index = 0;
    LogHash hash = 0;
    bool operator==(const Predecessor&) const = default;
};

struct Bundle {
    NodeConfig config;
    std::string api_token;
    bool founder_entry = false;  // only in a founder's first bundle, until spend_founder_entry()
    std::optional<Predecessor> predecessor;
};

// Creates `folder`, and syncs it. Any founder's entry there is replaced by what `bundle` says.
void write_bundle(const std::filesystem::path& folder, const Bundle& bundle);
// Throws InputError if it is missing or damaged.
[[nodiscard]] Bundle read_bundle(const std::filesystem::path& folder);

// Removes the entry for good, and syncs. A node with one first saves founding_records() if its data folder
// is empty, then calls this, and only then starts: so no founder ever speaks twice from an empty disk.
void spend_founder_entry(const std::filesystem::path& folder);

}  // namespace emberline
