#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "daemon/http/exchange.h"

namespace emberline {

// What a server's connections share.
struct Service {
    HttpHandler handler;
    std::size_t body_bytes_max = 0;
    std::size_t connections = 0;
};

// Answers the connection's requests in turn, until it closes or idles.
void serve_connection(boost::asio::ip::tcp::socket socket, std::shared_ptr<Service> service);

}  // namespace emberline
