#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>

#include "modem/host_port.h"

namespace emberline {

using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;
using LookupHandler = std::function<void(const boost::system::error_code&, const Endpoints&)>;

// Calls `handler` later, on that loop. Asio's own lookups share one thread, so a silent name server would
// hold them all up. Here each name has its own, and an address needs none.
void look_up(const boost::asio::any_io_executor& loop, const HostPort& place, LookupHandler handler);

}  // namespace emberline
