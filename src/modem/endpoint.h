#pragma once

#include <boost/asio/ip/udp.hpp>
#include <string_view>

#include "modem/host_port.h"

namespace emberline {

// Throws InputError.
[[nodiscard]] HostPort read_host_port(std::string_view host_and_port);
// Looks up HOST:PORT. Throws InputError.
[[nodiscard]] boost::asio::ip::udp::endpoint resolve_udp(std::string_view host_and_port);

}  // namespace emberline
