#include "daemon/links/link_tls.h"

#include <algorithm>

#include "core/base/require.h"

namespace emberline {
namespace {

// The greetings have chosen the key already.
constexpr std::string_view identity = "emberline";
// Nothing of a record can be read until it is whole, and a slow link must not seem silent meanwhile.
constexpr long record_bytes_max = 1024;

int key_index() {
    static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
    return index;
}

unsigned give_key(SSL* session, const char* /*identity*/, unsigned char* out, unsigned room) {
    const auto* const key = static_cast<const ip::SharedKey*>(SSL_get_ex_data(session, key_index()));
    if (key == nullptr || room < key->size()) {
        return 0;
    }
    std::ranges::copy(*key, out);
    return key->size();
}

unsigned offer_key(SSL* session, const char* /*hint*/, char* name, unsigned name_room, unsigned char* out,
                   unsigned room) {
    if (name_room <= identity.size()) {
        return 0;
    }
    *std::ranges::copy(identity, name).out = '\0';
    return give_key(session, name, out, room);
}

}  // namespace

boost::asio::ssl::context make_link_tls() {
    boost::asio::ssl::context context{boost::asio::ssl::context::tlsv13};
    SSL_CTX* const native = context.native_handle();
    // A key from these callbacks goes with SHA-256.
    require(SSL_CTX_set_ciphersuites(native, "TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256") == 1 &&
                SSL_CTX_set_num_tickets(native, 0) == 1 &&
                SSL_CTX_set_max_send_fragment(native, record_bytes_max) == 1,
            "OpenSSL has TLS 1.3");
    SSL_CTX_clear_options(native, SSL_OP_ALLOW_NO_DHE_KEX);
    SSL_CTX_set_psk_client_callback(native, offer_key);
    SSL_CTX_set_psk_server_callback(native, give_key);
    return context;
}

void use_shared_key(SSL* session, ip::SharedKey& key) {
    require(SSL_set_ex_data(session, key_index(), &key) == 1, "a session takes its key");
}

bool has_proven_key(const SSL* session) {
    return SSL_session_reused(session) == 1;
}

}  // namespace emberline
