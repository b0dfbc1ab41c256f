// TLS 1.3 between two nodes, with a pre-shared key and no certificate (RFC 8446, section 2.2).
#pragma once

#include <boost/asio/ssl/context.hpp>

#include "core/ip/greeting.h"

namespace emberline {

// For both ends. Each session also makes an ephemeral key, and has no early data and no tickets, so a
// recording can be neither replayed, nor read with a key that is stolen later.
[[nodiscard]] boost::asio::ssl::context make_link_tls();
// `key` must outlive the handshake.
void use_shared_key(SSL* session, ip::SharedKey& key);
// After the handshake: the peer has that key, and did not just show some certificate.
[[nodiscard]] bool has_proven_key(const SSL* session);

}  // namespace emberline
