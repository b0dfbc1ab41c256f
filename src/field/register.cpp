#include "field/register.h"

#include "bundle/credentials_document.h"
#include "bundle/mesh_document.h"
#include "bundle/orders_document.h"
#include "bundle/secrets.h"
#include "core/base/names.h"

namespace emberline {

Register read_register(const std::filesystem::path& folder) {
    Register result;
    read_document(folder / register_file, [&result](const nlohmann::json& document) {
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
                                policy_from_json(authority->at("policy"))};
        }
    });
    return result;
}

void write_register(const std::filesystem::path& folder, const Register& known) {
    nlohmann::json document = mesh_to_json(known.mesh);
    for (const Role role : {Role::relay, Role::console}) {
        document["nodes"][std::string{role_name(role)}] = nlohmann::json::array();
    }
    for (const auto& [id, role] : known.roles) {
        document["nodes"][std::string{role_name(role)}].push_back(id);
    }
    if (known.authority) {
        document["authority"] = {{"secret", key_to_hex(known.authority->secret)},
                                 {"policy", policy_to_json(known.authority->policy)},
                                 {"generations", known.authority->generations}};
    }
    if (!known.history.orders.empty()) {
        document["orders"] = history_to_json(known.history);
    }
    write_document(folder / register_file, std::move(document));
}

}  // namespace emberline
