#pragma once

#include <boost/asio/ip/udp.hpp>
#include <string_view>

namespace emberline {

// Looks up HOST:PORT. Throws InputError.
[[nodiscard]] boost::asio::ip::udp::endpoint resolve_udp(std::string_view host_and_port);

}  // namespace emberline
