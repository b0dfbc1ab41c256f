// The radio port of a node whose radio is `emberline medium`.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "modem/radio_port.h"

namespace boost::asio {
class io_context;
}

namespace emberline {

struct MediumAddress {
    std::string host_and_port;
    std::filesystem::path key_file;  // the medium's secret, which is not the mesh's key
};

// Returns at once, and keeps trying to reach the medium. Throws InputError for a bad address or key file.
[[nodiscard]] std::unique_ptr<RadioPort> open_medium_port(boost::asio::io_context& loop, NodeId node,
                                                          const MediumAddress& medium);

}  // namespace emberline
