#include "bundle/installation.h"

#include <fmt/format.h>

#include <set>

#include "bundle/founder_entry.h"
#include "bundle/handover.h"
#include "bundle/mesh_document.h"
#include "bundle/names_file.h"
#include "bundle/private_files.h"
#include "bundle/secrets.h"
#include "core/base/names.h"
#include "core/base/require.h"
#include "core/entry/admin_record.h"
#include "core/port/crypto.h"
#include "store/store.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

// The hashes of all the tokens that this node has had or been offered.
constexpr std::string_view past_tokens_file = "past-tokens.json";
using TokenHashes = std::set<std::string>;

std::string hash_of(const std::string& token) {
    return key_to_hex(hmac_sha256(Bytes{token.begin(), token.end()}, Bytes(1)));
}

std::optional<TokenHashes> past_tokens_in(const fs::path& folder) {
    std::optional<TokenHashes> hashes;
    try {
        read_document(folder / past_tokens_file, [&](const nlohmann::json& document) {
            hashes = document.at("hashes").get<TokenHashes>();
        });
    } catch (const InputError&) {
        return std::nullopt;
    }
    return hashes;
}

bool is_same_node(const NodeConfig& one, const NodeConfig& other) {
    return one.mesh == other.mesh && one.id == other.id;
}

fs::path kept_folder(const fs::path& folder, const NodeConfig& config) {
    return fmt::format("{}-{}-{}", (fs::weakly_canonical(fs::absolute(folder)) / "").parent_path().string(),
                       hex_name(config.mesh), fmt::underlying(config.id));
}

// Whether the mesh has taken another order in the place of one that `before` brings. An old copy of the
// register signed those, so their numbers say nothing of its age.
bool has_untaken_orders(const OrdersAtIssue& before, const OrdersAtIssue& next) {
    const auto first_open = next.open.empty() ? std::nullopt : read_order_as<UnitRecord>(next.open.front());
    return first_open && std::ranges::any_of(before.open, [&](const Bytes& bytes) {
               const std::optional<UnitRecord> order = read_order_as<UnitRecord>(bytes);
               return order && order->number + 1 == first_open->number &&
                      name_of_admin_record(bytes) != first_open->previous;
           });
}

void require_no_older_keys(const NodeConfig& next, const NodeConfig& before, const fs::path& folder) {
    if (next.mesh != before.mesh || before.credentials.empty()) {
        return;
    }
    const bool lacks_authority = next.credentials.authority != before.credentials.authority;
    const bool is_void = next.id == before.id && next.orders.own_since < before.orders.own_since &&
                         !has_untaken_orders(before.orders, next.orders);
    const bool is_replaced = next.id == before.id && next.orders.own_since == before.orders.own_since &&
                             next.incarnation.generation < before.incarnation.generation;
    if (lacks_authority || is_void || is_replaced) {
        throw InputError(fmt::format(
            "that bundle {}, so it is an old one, or comes from an old copy of the register. If it is the "
            "installed one that is wrong, remove {} first",
            lacks_authority ? "lacks the authority key that this unit has already"
                            : "has keys that were revoked or replaced before this unit got its own",
            folder.string()));
    }
}

// Damage to one file of a bundle must not hide what the others say.
std::optional<NodeConfig> config_in(const fs::path& folder) {
    try {
        return read_bundle_config(folder).config;
    } catch (const InputError&) {
        return std::nullopt;
    }
}

// One that cannot be read may have been changed, so a fresh one takes its place.
std::string token_in(const fs::path& folder, std::string_view file) {
    try {
        return file == bundle_read_token_file && !exists(folder / file) ? "" : read_token(folder / file);
    } catch (const InputError&) {
        return fresh_token();
    }
}

// Damaged names stay damaged, or the copy would pass for the bundle of a unit that is in no zone.
void copy_bundle(const fs::path& folder, const fs::path& copy) {
    Bundle bundle = read_bundle_config(folder);
    bundle.api_token = token_in(folder, bundle_token_file);
    bundle.read_token = token_in(folder, bundle_read_token_file);
    try {
        bundle.config.directory = read_names(folder, bundle.config.mesh);
        update_bundle(copy, bundle);
    } catch (const InputError&) {
        update_bundle(copy, bundle);
        write_private_file(copy / names_file, "damaged\n");
    }
}

// A token may have been changed because it leaked, so only one that the node has never seen replaces it.
// Gives the new list of past tokens.
TokenHashes choose_tokens(Bundle& bundle, const fs::path& folder) {
    TokenHashes hashes{hash_of(bundle.api_token), hash_of(bundle.read_token)};
    for (const fs::path& place : {folder, kept_folder(folder, bundle.config)}) {
        const std::optional<NodeConfig> before = config_in(place);
        const std::optional<TokenHashes> past = past_tokens_in(place);
        const bool may_be_its_own =
            past ? past->contains(hash_of(bundle.api_token)) : exists(place / bundle_config_file);
        if (before ? !is_same_node(*before, bundle.config) : !may_be_its_own) {
            continue;
        }
        // With no list, as after an earlier release, only new keys show that the tokens are new.
        const bool has_new_keys = before && (bundle.config.orders.own_since > before->orders.own_since ||
                                             bundle.config.incarnation != before->incarnation);
        for (const auto& [token, file] : {std::pair{&Bundle::api_token, bundle_token_file},
                                          std::pair{&Bundle::read_token, bundle_read_token_file}}) {
            const std::string own = token_in(place, file);
            if (past ? past->contains(hash_of(bundle.*token)) : !has_new_keys && !own.empty()) {
                bundle.*token = own;
            }
            hashes.insert(hash_of(own));
        }
        hashes.merge(past.value_or(TokenHashes{}));
        break;
    }
    return hashes;
}

}  // namespace

Bundle install_bundle(const fs::path& source, const fs::path& folder) {
    Bundle bundle = read_bundle(source);
    if (is_symlink(folder) || (exists(folder) && equivalent(source, folder))) {
        throw InputError(fmt::format("cannot install into {}: it is a link, or the source", folder.string()));
    }
    if (const std::optional<NodeConfig> before = config_in(folder)) {
        require_no_older_keys(bundle.config, *before, folder);
    }
    const TokenHashes hashes = choose_tokens(bundle, folder);
    const Handover handover{folder, folder / ".."};
    create_private_folder(folder);
    handover.finish();  // or an interrupted installation would leave the folder root's for good
    // Installing twice before the first start must not lose the entry that the first time moved.
    if (!has_founder_entry(folder, bundle.config)) {
        spend_founder_entry(folder);
    }
    update_bundle(folder, bundle);
    write_document(folder / past_tokens_file, {{"hashes", hashes}});
    move_founder_entry(source, folder, bundle.config);
    bundle.founder_entry = has_founder_entry(folder, bundle.config);
    handover.finish();
    return bundle;
}

void require_whole_bundle(const fs::path& source) {
    const Bundle bundle = read_bundle(source);
    if (has_foreign_founder_entry(source, bundle.config)) {
        throw InputError(fmt::format("{} is damaged, or another node's: copy the bundle again",
                                     (source / bundle_founder_file).string()));
    }
}

bool is_in_predecessor_of(const fs::path& source, const fs::path& folder) {
    const std::optional<NodeConfig> installed = config_in(folder);
    return installed && installed->mesh == read_bundle(source).predecessor;
}

bool is_in_mesh_of(const fs::path& source, const fs::path& folder) {
    const std::optional<NodeConfig> installed = config_in(folder);
    return installed && installed->mesh == read_bundle(source).config.mesh;
}

std::optional<NodeConfig> owner_of_data(const fs::path& data, const fs::path& folder) {
    if (!exists(data) || std::none_of(fs::directory_iterator{data}, {}, is_store_file)) {
        return std::nullopt;
    }
    std::optional<NodeConfig> installed = config_in(folder);
    if (const std::optional<Seal> seal = read_seal_copy(data)) {
        const NodeConfig sealed{.id = seal->node, .mesh = seal->mesh};
        return installed && is_same_node(*installed, sealed) ? installed : sealed;
    }
    if (!installed) {
        throw InputError("neither its data folder nor its bundle says whose they are");
    }
    return installed;
}

std::optional<fs::path> keep_other_data(const fs::path& data, const NodeConfig& owner) {
    fs::path kept = kept_folder(data, owner);
    std::error_code error;
    fs::rename(data, kept, error);
    if (error) {
        return std::nullopt;
    }
    const Handover handover{data, kept};
    create_private_folder(data);
    handover.finish();
    return kept;
}

std::vector<fs::path> kept_data_folders(const fs::path& data) {
    std::vector<fs::path> folders;
    std::error_code none;
    for (const fs::path& folder : fs::directory_iterator{data.parent_path(), none}) {
        const bool may_be = folder.string().starts_with(data.string() + "-") && is_directory(folder);
        if (const std::optional<Seal> seal = may_be ? read_seal_copy(folder) : std::nullopt;
            seal && folder == kept_folder(data, {.id = seal->node, .mesh = seal->mesh})) {
            folders.push_back(folder);
        }
    }
    return folders;
}

std::optional<fs::path> keep_other_bundle(const fs::path& source, const fs::path& folder) {
    const NodeConfig next = read_bundle(source).config;
    const std::optional<NodeConfig> before = config_in(folder);
    if (!before || is_same_node(*before, next) || is_symlink(folder)) {
        return std::nullopt;
    }
    require_no_older_keys(next, *before, folder);
    fs::path kept = kept_folder(folder, *before);
    const Handover handover{kept, kept / ".."};
    create_private_folder(kept);
    handover.finish();
    copy_bundle(folder, kept);
    if (const std::optional<TokenHashes> hashes = past_tokens_in(folder)) {
        write_document(kept / past_tokens_file, {{"hashes", *hashes}});
    }
    move_founder_entry(folder, kept, *before);
    handover.finish();
    // From here on the folder holds no bundle, so a second run cannot take a mix of the two for the old one.
    remove_for_good(folder / bundle_config_file);
    remove_for_good(folder / past_tokens_file);
    return kept;
}

}  // namespace emberline
