#pragma once

#include <boost/asio/ip/address.hpp>
#include <boost/asio/ssl/context.hpp>
#include <map>

#include "bundle/api_certificate.h"

namespace emberline {

// A server's certificates. Each names the address that its client dialled, which DHCP may change at any time.
class ServerTls {
public:
    ServerTls(ApiAuthority authority, std::vector<std::string> host_names)
        : authority_(std::move(authority)), host_names_(std::move(host_names)) {}

    [[nodiscard]] std::shared_ptr<boost::asio::ssl::context> context_for(
        const boost::asio::ip::address& local);

private:
    ApiAuthority authority_;
    std::vector<std::string> host_names_;
    std::map<boost::asio::ip::address, std::shared_ptr<boost::asio::ssl::context>> contexts_;
};

}  // namespace emberline
