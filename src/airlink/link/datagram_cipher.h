// Seals the datagrams between the medium and its peers, so that a stranger can neither read nor forge them.
#pragma once

#include <optional>

#include "core/wire/cipher.h"

namespace emberline::airlink {

// An MTU of 1,500, less the headers of IPv6 and UDP.
inline constexpr std::size_t datagram_bytes_max = 1452;

enum class LinkEnd : std::uint8_t { medium, peer };

class DatagramCipher {
public:
    DatagramCipher(const MeshKey& key, LinkEnd own_end);

    [[nodiscard]] Bytes seal(ByteView message);
    // Nothing unless the other end sealed it under this key. The view lasts until the next call.
    [[nodiscard]] std::optional<ByteView> open(ByteView datagram);

private:
    Cipher cipher_;
    LinkEnd own_end_;
    Nonce nonce_{};
    Bytes opened_;
};

}  // namespace emberline::airlink
