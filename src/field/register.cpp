#include "field/register.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <ranges>
#include <thread>

#include "bundle/credentials_document.h"
#include "bundle/mesh_document.h"
#include "bundle/names_file.h"
#include "bundle/orders_document.h"
#include "bundle/private_files.h"
#include "bundle/secrets.h"
#include "core/base/names.h"
#include "core/base/require.h"
#include "field/migrate/former_register.h"
#include "field/unfinished_note.h"
#include "store/lasting.h"

namespace emberline {
namespace {

constexpr std::chrono::seconds lock_patience{60};
constexpr std::chrono::milliseconds lock_poll_gap{20};

using Salts = std::map<NodeId, AdminSalt>;

std::string birth_in_hex(const std::filesystem::path& path) {
    return fmt::format("{:x}", birth_of_file(path));
}

// Earlier releases noted no birth.
bool was_copied(const nlohmann::json& document, const std::filesystem::path& path) {
    return document.contains("birth") && document.at("birth") != birth_in_hex(path);
}

constexpr std::array untold_fields{
    std::pair{"added", &UntoldBundles::added}, std::pair{"replaced", &UntoldBundles::replaced},
    std::pair{"renewed", &UntoldBundles::renewed}, std::pair{"new_tokens", &UntoldBundles::new_tokens}};

}  // namespace

std::vector<NodeId> Register::called(std::string_view name) const {
    std::vector<NodeId> ids = names.called(name);
    std::erase_if(ids, [this](NodeId id) { return retired.contains(id); });
    return ids;
}

std::vector<NodeId> Register::ids() const {
    const auto all = std::views::keys(roles);
    return {all.begin(), all.end()};
}

void Register::fix_founding_roster() {
    mesh.config.roster = ids();
    mesh.config.directory = names;
}

Register read_register(const std::filesystem::path& folder) {
    Register known = read_register(folder, {});
    if (known.authority == Authority{}) {
        throw InputError(fmt::format(
            "the register in {} has no authority key. If the mesh has one, this is a copy from before that: "
            "use a later copy. If it has none, stop its nodes, and run `provision --add-authority`",
            folder.string()));
    }
    return known;
}

Register read_register(const std::filesystem::path& folder, const Authority& if_none) {
    Register result{.authority = if_none};
    read_document(folder / register_file, [&](const nlohmann::json& document) {
        result.mesh = mesh_from_json(document);
        for (const Role role : {Role::relay, Role::console}) {
            for (const nlohmann::json& node : document.at("nodes").at(std::string{role_name(role)})) {
                result.roles[node_from_json(node)] = role;
            }
        }
        if (document.contains("orders")) {
            result.history = history_from_json(document.at("orders"));
        }
        if (const auto authority = document.find("authority"); authority != document.end()) {
            result.authority = {key_from_hex<AuthoritySecret>(authority->at("secret").get<std::string>()),
                                authority->at("generations").get<std::map<NodeId, std::uint32_t>>(),
                                policy_from_json(authority->at("policy")),
                                authority->value("node_salts", Salts{}),
                                authority->value("console_salts", Salts{})};
            result.authority.grouped = authority->value("grouped", std::set<NodeId>{});
            for (const nlohmann::json& unit : authority->value("incarnations", nlohmann::json::array())) {
                result.authority.incarnations[node_from_json(unit.at("node"))] = incarnation_from_json(unit);
            }
        }
        result.last_history = document.value("last_history", std::uint64_t{0});
        result.last_incident = document.value("last_incident", LogIndex{0});
        result.history.strangers = document.value("strangers", std::set<NodeId>{});
        if (document.contains("names")) {
            result.names = directory_from_json(document.at("names"));
        }
        if (!document.contains("founding")) {
            upgrade_register(result, document, folder);
            return;
        }
        result.mesh.config.directory = directory_from_json(document.at("founding"));
        result.mesh.config.roster = document.at("founding").at("ids").get<std::vector<NodeId>>();
        result.retired = document.at("retired").get<std::set<NodeId>>();
        result.returning = document.value("returning", std::set<NodeId>{});
        for (const auto& [id, hex] : document.value("first_enrolments", std::map<NodeId, std::string>{})) {
            result.first_enrolments[id] = bytes_from_hex(hex);
        }
        result.renews_consoles = document.at("renews_consoles");
        for (const auto& [name, ids] : untold_fields) {
            result.untold.*ids = document.at("untold").at(name).get<std::set<NodeId>>();
        }
    });
    return result;
}

RegisterLock::RegisterLock(const std::filesystem::path& folder)
    : folder_(folder), lock_(folder, O_RDONLY | O_DIRECTORY) {
    require_no_return(folder, "the register's changes");
    const auto deadline = std::chrono::steady_clock::now() + lock_patience;
    while (!lock_.try_lock()) {
        if (std::chrono::steady_clock::now() >= deadline) {
            throw InputError(fmt::format("another emberline process is using {}", folder.string()));
        }
        std::this_thread::sleep_for(lock_poll_gap);
    }
    // A register that was put back beside that note has not seen what became of the note's units.
    const std::filesystem::path path = folder / register_file;
    if (exists(path)) {
        read_document(path, [&](const nlohmann::json& document) {
            if (!document.contains("birth") || was_copied(document, path)) {
                UnfinishedNote{folder, "revoke"}.break_seal();
            }
        });
    }
}

void RegisterLock::write(const Register& known, std::string_view file) const {
    nlohmann::json document = mesh_to_json(known.mesh);
    document["names"] = directory_to_json(known.names);
    document["founding"] = directory_to_json(known.mesh.config.directory);
    document["founding"]["ids"] = known.mesh.config.roster;
    document["retired"] = known.retired;
    document["returning"] = known.returning;
    for (const auto& [id, enrolment] : known.first_enrolments) {
        document["first_enrolments"].push_back({id, key_to_hex(enrolment)});
    }
    document["renews_consoles"] = known.renews_consoles;
    for (const auto& [name, ids] : untold_fields) {
        document["untold"][name] = known.untold.*ids;
    }
    document["last_history"] = known.last_history;
    document["last_incident"] = known.last_incident;
    document["strangers"] = known.history.strangers;
    for (const Role role : {Role::relay, Role::console}) {
        document["nodes"][std::string{role_name(role)}] = nlohmann::json::array();
    }
    for (const auto& [id, role] : known.roles) {
        document["nodes"][std::string{role_name(role)}].push_back(id);
    }
    document["authority"] = {
        {"secret", key_to_hex(known.authority.secret)},   {"policy", policy_to_json(known.authority.policy)},
        {"generations", known.authority.generations},     {"node_salts", known.authority.node_salts},
        {"console_salts", known.authority.console_salts}, {"grouped", known.authority.grouped}};
    for (const auto& [id, incarnation] : known.authority.incarnations) {
        document["authority"]["incarnations"].emplace_back(incarnation_to_json(incarnation))["node"] = id;
    }
    if (!known.history.orders.empty() || !known.history.enrolments.empty()) {
        document["orders"] = history_to_json(known.history);
    }
    write_private_file(folder_ / file, [&document](const std::filesystem::path& draft) {
        document["birth"] = birth_in_hex(draft);
        return document_text(document);
    });
}

}  // namespace emberline
