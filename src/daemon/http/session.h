#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <set>

#include "daemon/http/exchange.h"
#include "daemon/http/server_tls.h"
#include "daemon/http/turns.h"

namespace emberline {

// Where requests wait to be read: a connection, or the queue of new ones.
class Inlet {
public:
    virtual ~Inlet() = default;
    [[nodiscard]] virtual bool is_empty() = 0;

    // Only while nothing is being read from it.
    void note_if_empty() {
        const WallTime now = WallClock::now();
        empty_at = is_empty() ? now : empty_at;
    }

    WallTime empty_at = WallClock::now();  // whatever it has, or gets, came later
    WallTime begun_by;                     // if that is later: a look found the first of it then
    bool seems_empty = false;              // at the last look
};

// What a server's connections share.
struct Service {
    HttpHandler handler;
    ServerTls tls;
    std::size_t body_bytes_max = 0;
    Turns* turns = nullptr;   // the server's, which outlasts the loop's run
    std::set<Inlet*> inlets;  // the connections
    std::size_t connections = 0;
    // Those for which no handler is at work, by when they were opened. Anyone can hold one, with no token.
    std::multimap<std::chrono::steady_clock::time_point, Exchange*> idle;
};

// Answers the connection's requests in turn, until it closes or idles. Its first byte tells whether it has
// TLS.
void serve_connection(boost::asio::ip::tcp::socket socket, WallTime came_after,
                      std::shared_ptr<Service> service);

}  // namespace emberline
