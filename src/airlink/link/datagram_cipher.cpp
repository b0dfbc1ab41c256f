#include "airlink/link/datagram_cipher.h"

#include <algorithm>

#include "bundle/secrets.h"
#include "core/base/require.h"

namespace emberline::airlink {

namespace {

constexpr std::uint8_t link_version = 3;

// Authenticated but not sent. Naming the sender stops a datagram from being reflected back at it.
std::array<std::uint8_t, 2> context_of(LinkEnd sender) {
    return {link_version, static_cast<std::uint8_t>(sender)};
}

}  // namespace

DatagramCipher::DatagramCipher(const MeshKey& key, LinkEnd own_end) : cipher_(key), own_end_(own_end) {
    // Each process counts up from its own random point among 2^104, so no two counts meet.
    std::ranges::copy_n(fresh_key().begin(), std::ssize(nonce_), nonce_.begin());
}

Bytes DatagramCipher::seal(ByteView message) {
    for (std::uint8_t& digit : nonce_) {
        if (++digit != 0) {
            break;
        }
    }
    Bytes datagram(nonce_.begin(), nonce_.end());
    cipher_.seal(nonce_, context_of(own_end_), message, datagram);
    require(datagram.size() <= datagram_bytes_max, "a message fits one datagram");
    return datagram;
}

std::optional<ByteView> DatagramCipher::open(ByteView datagram) {
    Nonce nonce{};
    if (datagram.size() < nonce.size()) {
        return std::nullopt;
    }
    std::ranges::copy(datagram.first(nonce.size()), nonce.begin());
    const LinkEnd sender = own_end_ == LinkEnd::medium ? LinkEnd::peer : LinkEnd::medium;
    if (!cipher_.open(nonce, context_of(sender), datagram.subspan(nonce.size()), opened_)) {
        return std::nullopt;
    }
    return opened_;
}

}  // namespace emberline::airlink
