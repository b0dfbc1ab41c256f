#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>

#include "bundle/api_certificate.h"
#include "daemon/http/session.h"
#include "daemon/http/turns.h"
#include "daemon/http/url.h"

namespace emberline {

class HttpServer final : private Inlet {
public:
    // Listens at once; port 0 takes any free one. Throws InputError if it cannot.
    HttpServer(boost::asio::io_context& loop, const HostPort& place);

    // With and without TLS, on the one port. `host_names` go into its certificates.
    void serve(ApiAuthority authority, std::vector<std::string> host_names, std::size_t body_bytes_max,
               HttpHandler handler);
    // After serve(), where it matters when a request came. It looks for unread input ten times a second.
    void keep_looking();
    // How a client on this machine reaches it.
    [[nodiscard]] std::string url() const;

private:
    [[nodiscard]] bool is_empty() override;
    void accept();
    void accept_later();
    [[nodiscard]] bool make_room() const;

    boost::asio::ip::tcp::acceptor acceptor_;
    boost::asio::steady_timer pause_;
    Turns turns_;
    boost::asio::steady_timer look_timer_;
    std::shared_ptr<Service> service_;
};

}  // namespace emberline
