#include "daemon/http/same_machine.h"

#include <sys/socket.h>

#include <boost/asio/ip/tcp.hpp>
#include <optional>

namespace emberline {
namespace {

namespace ip = boost::asio::ip;

std::optional<ip::address> address_of(int socket, decltype(&::getpeername) ask) {
    ip::tcp::endpoint end;
    auto length = static_cast<socklen_t>(end.capacity());
    if (ask(socket, end.data(), &length) != 0) {
        return std::nullopt;
    }
    return unmapped(end.address());
}

}  // namespace

ip::address unmapped(const ip::address& address) {
    return address.is_v6() && address.to_v6().is_v4_mapped()
               ? ip::make_address_v4(ip::v4_mapped, address.to_v6())
               : address;
}

Peer locate_peer(int socket) {
    const std::optional<ip::address> peer = address_of(socket, ::getpeername);
    if (!peer) {
        return Peer::gone;
    }
    return peer->is_loopback() || peer == address_of(socket, ::getsockname) ? Peer::this_machine
                                                                            : Peer::elsewhere;
}

}  // namespace emberline
