#include "daemon/client/address_file.h"

#include <nlohmann/json.hpp>

#include "bundle/private_files.h"
#include "core/base/require.h"

namespace emberline {

void write_address_file(const std::filesystem::path& data_folder, NodeId node, const NodeAddress& address) {
    const nlohmann::json document{{"node", node}, {"url", address.url}, {"token", address.token}};
    write_private_file(data_folder / address_file_name, document.dump() + '\n');
}

NodeAddress read_address_file(const std::filesystem::path& data_folder) {
    const std::filesystem::path path = data_folder / address_file_name;
    try {
        const auto document = nlohmann::json::parse(read_small_file(path));
        return {.url = document.at("url"), .token = document.at("token")};
    } catch (const nlohmann::json::exception&) {
        throw InputError(path.string() + " is damaged; the node writes it again when it starts");
    }
}

}  // namespace emberline
