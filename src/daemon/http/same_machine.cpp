#include "daemon/http/same_machine.h"

#include <sys/socket.h>
#include <unistd.h>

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

// Towards its second address in a subnet, a machine sends from its first. `ip_nonlocal_bind` lets a socket
// bind any address, but it can still connect only from the machine's own. That sends nothing.
bool is_own(const ip::address_v4& address) {
    const ip::tcp::endpoint from{address, 0};
    const ip::tcp::endpoint to{address, 1};
    const int probe = ::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
    if (probe < 0) {
        return false;
    }
    const bool connects = ::bind(probe, from.data(), static_cast<socklen_t>(from.size())) == 0 &&
                          ::connect(probe, to.data(), static_cast<socklen_t>(to.size())) == 0;
    ::close(probe);
    return connects;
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
    const bool is_here = peer->is_loopback() || peer == address_of(socket, ::getsockname) ||
                         (peer->is_v4() && is_own(peer->to_v4()));
    return is_here ? Peer::this_machine : Peer::elsewhere;
}

}  // namespace emberline
