#pragma once

#include <boost/asio/ip/address.hpp>

namespace emberline {

// An IPv6 socket spells an IPv4 address as ::ffff:a.b.c.d.
[[nodiscard]] boost::asio::ip::address unmapped(const boost::asio::ip::address& address);

enum class Peer { this_machine, elsewhere, gone };

// Where a connected socket leads. Only within this machine may a secret go without TLS.
[[nodiscard]] Peer locate_peer(int socket);

}  // namespace emberline
