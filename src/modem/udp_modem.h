// Any IPv4 link as a radio: a frame is a datagram to a group, a broadcast address, or each of several hosts.
#pragma once

#include "modem/open_modem.h"

namespace emberline {

// `place` is HOST:PORT, or HOST,HOST:PORT. With no `interface`, the routing table chooses.
[[nodiscard]] std::unique_ptr<Modem> open_udp_modem(boost::asio::io_context& loop, const std::string& place,
                                                    const std::string& interface, int slowdown);

}  // namespace emberline
