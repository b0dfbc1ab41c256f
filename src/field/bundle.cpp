#include "field/bundle.h"

#include <fmt/core.h>

#include "core/base/require.h"
#include "field/mesh_document.h"
#include "field/private_files.h"

namespace emberline {
namespace {

// It names the mesh and the node, so an entry left behind by another bundle counts for nothing.
std::string founder_entry_text(const NodeConfig& config) {
    return fmt::format("Node {} founds mesh {:016x}. Its first start uses this file up. Never restore it.\n",
                       static_cast<unsigned>(config.id), static_cast<std::uint64_t>(config.mesh));
}

std::string read_token(const std::filesystem::path& path) {
    std::string token = read_small_file(path);
    token.erase(token.find_last_not_of(" \r\n") + 1);
    if (token.empty()) {
        throw InputError(fmt::format("{} is empty", path.string()));
    }
    return token;
}

}  // namespace

void write_bundle(const std::filesystem::path& folder, const Bundle& bundle) {
    create_private_folder(folder);
    if (bundle.founder_entry) {
        write_private_file(folder / bundle_founder_file, founder_entry_text(bundle.config));
    } else {
        spend_founder_entry(folder);
    }
    write_private_file(folder / bundle_token_file, bundle.api_token + '\n');
    nlohmann::json document = mesh_to_json(bundle);
    document["node"] = bundle.config.id;
    document["role"] = role_to_json(bundle.config.role);
    write_document(folder / bundle_config_file, std::move(document));
}

Bundle read_bundle(const std::filesystem::path& folder) {
    Bundle bundle;
    read_document(folder / bundle_config_file, [&bundle](const nlohmann::json& document) {
        bundle = mesh_from_json(document);
        bundle.config.id = node_from_json(document.at("node"));
        bundle.config.role = role_from_json(document.at("role"));
    });
    bundle.api_token = read_token(folder / bundle_token_file);
    const std::filesystem::path entry = folder / bundle_founder_file;
    bundle.founder_entry = exists(entry) && read_small_file(entry) == founder_entry_text(bundle.config);
    return bundle;
}

void spend_founder_entry(const std::filesystem::path& folder) {
    remove_for_good(folder / bundle_founder_file);
}

}  // namespace emberline
