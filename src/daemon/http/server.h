#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>

#include "daemon/http/exchange.h"
#include "daemon/http/turns.h"
#include "daemon/http/url.h"

namespace emberline {

struct Service;

class HttpServer {
public:
    // Listens at once; port 0 takes any free one. Throws InputError if it cannot.
    HttpServer(boost::asio::io_context& loop, const HostPort& place);

    void serve(std::size_t body_bytes_max, HttpHandler handler);
    // How a client on this machine reaches it.
    [[nodiscard]] std::string url() const;
    [[nodiscard]] bool is_loopback() const { return acceptor_.local_endpoint().address().is_loopback(); }

private:
    void accept();
    void accept_later();
    [[nodiscard]] bool make_room() const;

    boost::asio::ip::tcp::acceptor acceptor_;
    boost::asio::steady_timer pause_;
    Turns turns_;
    std::shared_ptr<Service> service_;
};

}  // namespace emberline
