#include "bundle/bundle.h"

#include <fmt/core.h>

#include <boost/locale/encoding_utf.hpp>
#include <utility>

#include "bundle/api_certificate.h"
#include "bundle/credentials_document.h"
#include "bundle/founder_entry.h"
#include "bundle/mesh_document.h"
#include "bundle/names_file.h"
#include "bundle/orders_document.h"
#include "bundle/private_files.h"
#include "core/base/names.h"
#include "core/base/require.h"

namespace emberline {

std::string read_token(const std::filesystem::path& path) {
    std::string token = read_one_line(path);
    if (token.empty()) {
        throw InputError(fmt::format("{} is empty", path.string()));
    }
    const auto is_control = [](unsigned char byte) { return byte < ' '; };
    if (std::ranges::any_of(token, is_control) ||
        boost::locale::conv::utf_to_utf<char>(token, boost::locale::conv::skip) != token) {
        throw InputError(
            fmt::format("{} is not one line of text: save the token alone, as UTF-8", path.string()));
    }
    return token;
}

void write_bundle(const std::filesystem::path& folder, const Bundle& bundle) {
    create_private_folder(folder);
    if (bundle.founder_entry) {
        write_founder_entry(folder, bundle.config);
    } else {
        discard_founder_entry(folder);
    }
    update_bundle(folder, bundle);
}

void update_bundle(const std::filesystem::path& folder, const Bundle& bundle) {
    create_private_folder(folder);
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
    if (!bundle.config.credentials.empty()) {
        document["credentials"] = credentials_to_json(bundle.config.credentials);
        ApiAuthority{bundle.config}.keep_certificate(folder);
    }
    if (bundle.config.incarnation != Incarnation{}) {
        document["incarnation"] = incarnation_to_json(bundle.config.incarnation);
    }
    if (bundle.config.orders != OrdersAtIssue{}) {
        document["orders"] = orders_to_json(bundle.config.orders);
    }
    write_document(folder / bundle_config_file, std::move(document));
}

Bundle read_bundle_config(const std::filesystem::path& folder) {
    Bundle bundle;
    read_document(folder / bundle_config_file, [&bundle](const nlohmann::json& document) {
        bundle = mesh_from_json(document);
        bundle.config.id = node_from_json(document.at("node"));
        bundle.config.role = role_from_json(document.at("role"));
        bundle.config.roster = document.value("roster", std::vector<NodeId>{});
        if (document.contains("incarnation")) {
            bundle.config.incarnation = incarnation_from_json(document.at("incarnation"));
        }
        if (document.contains("orders")) {
            bundle.config.orders = orders_from_json(document.at("orders"));
        }
        if (document.contains("credentials")) {
            bundle.config.credentials = credentials_from_json(document.at("credentials"));
        }
    });
    return bundle;
}

Bundle read_bundle(const std::filesystem::path& folder) {
    Bundle bundle = read_bundle_config(folder);
    bundle.config.directory = read_names(folder, bundle.config.mesh);
    bundle.api_token = read_token(folder / bundle_token_file);
    if (exists(folder / bundle_read_token_file)) {
        bundle.read_token = read_token(folder / bundle_read_token_file);
    }
    bundle.founder_entry = has_founder_entry(folder, bundle.config);
    return bundle;
}

std::optional<Bundle> find_bundle(const std::filesystem::path& folder) {
    try {
        return read_bundle(folder);
    } catch (const InputError&) {
        return std::nullopt;
    }
}

}  // namespace emberline
