#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "daemon/http/exchange.h"

namespace emberline {

// With a node's few files, these fit the usual limit of 1,024 descriptors. The gap between them keeps room
// for a status request when every place for a long one is taken.
inline constexpr std::size_t connections_max = 512;
inline constexpr std::size_t held_requests_max = 448;

// What a server's connections share.
struct Service {
    HttpHandler handler;
    std::size_t body_bytes_max = 0;
    std::size_t connections = 0;
    std::size_t held_requests = 0;
};

// Answers the connection's requests in turn, until it closes or idles.
void serve_connection(boost::asio::ip::tcp::socket socket, std::shared_ptr<Service> service);

}  // namespace emberline
