#pragma once

#include <optional>

#include "core/base/random.h"
#include "core/port/config.h"
#include "core/port/radio.h"
#include "core/wire/cipher.h"

namespace emberline::baseline {

// Seals and opens MPL's frames: a format byte, the sender and a counter in the clear, then the sealed body.
// The nonce is that header. Each boot starts the counter at random, so it needs no disk and survives an old
// one.
class FrameCipher {
public:
    static constexpr std::size_t header_bytes = 10;
    static constexpr std::size_t body_bytes_max = frame_bytes_max - header_bytes - tag_bytes;

    FrameCipher(const NodeConfig& config, Seed seed);

    [[nodiscard]] Bytes seal(ByteView body);
    // The sender, unless the frame is damaged or another mesh's.
    [[nodiscard]] std::optional<NodeId> open(ByteView frame, Bytes& body);
    [[nodiscard]] static bool is_other_format(ByteView frame);

private:
    NodeId self_;
    Cipher cipher_;
    std::uint64_t counter_;
};

}  // namespace emberline::baseline
