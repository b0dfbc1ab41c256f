// A running node leaves its address in its data folder, for clients on the same machine.
#pragma once

#include <filesystem>

#include "core/base/types.h"
#include "daemon/client/api_client.h"

namespace emberline {

inline constexpr std::string_view address_file_name = "api.json";

void write_address_file(const std::filesystem::path& data_folder, NodeId node, const NodeAddress& address);
// Throws InputError.
[[nodiscard]] NodeAddress read_address_file(const std::filesystem::path& data_folder);

}  // namespace emberline
