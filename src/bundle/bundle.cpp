#include "bundle/bundle.h"

#include <fmt/core.h>

#include <utility>

#include "bundle/credentials_document.h"
#include "bundle/handover.h"
#include "bundle/mesh_document.h"
#include "bundle/names_file.h"
#include "bundle/orders_document.h"
#include "bundle/private_files.h"
#include "core/base/names.h"
#include "core/base/require.h"

namespace emberline {
namespace {

// It names the mesh and the node, so an entry left behind by another bundle counts for nothing.
std::string founder_entry_text(const NodeConfig& config) {
    return fmt::format("Node {} founds mesh {}. Its first start uses this file up. Never restore it.\n",
                       static_cast<unsigned>(config.id), hex_name(config.mesh));
}

bool has_founder_entry(const std::filesystem::path& folder, const NodeConfig& config) {
    const std::filesystem::path entry = folder / bundle_founder_file;
    return exists(entry) && read_small_file(entry) == founder_entry_text(config);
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
    if (bundle.read_token.empty()) {
        remove_for_good(folder / bundle_read_token_file);
    } else {
        write_private_file(folder / bundle_read_token_file, bundle.read_token + '\n');
    }
    write_names(folder, bundle.config.mesh, bundle.config.directory);
    nlohmann::json document = mesh_to_json(bundle);
    document["node"] = bundle.config.id;
    document["role"] = role_name(bundle.config.role);
    if (!bundle.config.roster.empty()) {
        document["roster"] = bundle.config.roster;
    }
    if (bundle.config.credentials) {
        document["credentials"] = credentials_to_json(*bundle.config.credentials);
    }
    if (bundle.config.orders.count > 0) {
        document["orders"] = orders_to_json(bundle.config.orders);
    }
    write_document(folder / bundle_config_file, std::move(document));
}

Bundle read_bundle(const std::filesystem::path& folder) {
    Bundle bundle;
    read_document(folder / bundle_config_file, [&bundle](const nlohmann::json& document) {
        bundle = mesh_from_json(document);
        bundle.config.id = node_from_json(document.at("node"));
        bundle.config.role = role_from_json(document.at("role"));
        bundle.config.roster = document.value("roster", std::vector<NodeId>{});
        if (document.contains("orders")) {
            bundle.config.orders = orders_from_json(document.at("orders"));
        }
        if (document.contains("credentials")) {
            bundle.config.credentials = credentials_from_json(document.at("credentials"));
        }
    });
    bundle.config.directory = read_names(folder, bundle.config.mesh);
    bundle.api_token = read_token(folder / bundle_token_file);
    if (exists(folder / bundle_read_token_file)) {
        bundle.read_token = read_token(folder / bundle_read_token_file);
    }
    bundle.founder_entry = has_founder_entry(folder, bundle.config);
    return bundle;
}

void spend_founder_entry(const std::filesystem::path& folder) {
    remove_for_good(folder / bundle_founder_file);
}

Bundle install_bundle(const std::filesystem::path& source, const std::filesystem::path& folder) {
    Bundle bundle = read_bundle(source);
    if (is_symlink(folder) || (exists(folder) && equivalent(source, folder))) {
        throw InputError(fmt::format("cannot install into {}: it is a link, or the source", folder.string()));
    }
    const Handover handover{folder, folder / ".."};
    create_private_folder(folder);
    handover.finish();  // or an interrupted installation would leave the folder root's for good
    // Installing twice before the first start must not lose the entry that the first time moved.
    const bool moved_before = has_founder_entry(folder, bundle.config);
    const bool moving = std::exchange(bundle.founder_entry, moved_before);
    write_bundle(folder, bundle);
    if (moving) {
        // A power cut between these two loses a founder; in the other order it would double one.
        spend_founder_entry(source);
        bundle.founder_entry = true;
        write_bundle(folder, bundle);
    }
    handover.finish();
    return bundle;
}

}  // namespace emberline
