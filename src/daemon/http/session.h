#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "daemon/http/arrival_witness.h"
#include "daemon/http/exchange.h"
#include "daemon/http/server_tls.h"
#include "daemon/http/turns.h"

namespace emberline {

// What a server's connections share.
struct Service {
    HttpHandler handler;
    ServerTls tls;
    std::size_t body_bytes_max = 0;
    Turns* turns = nullptr;             // the server's, which outlasts the loop's run
    ArrivalWitness* witness = nullptr;  // likewise, if it has one
    std::size_t connections = 0;
    // Those for which no handler is at work, by when they were opened. Anyone can hold one, with no token.
    std::multimap<std::chrono::steady_clock::time_point, Exchange*> idle;
};

// Answers the connection's requests in turn, until it closes or idles. Its first byte tells whether it has
// TLS.
void serve_connection(boost::asio::ip::tcp::socket socket, std::shared_ptr<Service> service);

}  // namespace emberline
