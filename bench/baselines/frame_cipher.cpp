#include "baselines/frame_cipher.h"

#include "core/base/bits.h"
#include "core/base/require.h"

namespace emberline::baseline {

namespace {

constexpr std::uint8_t format = 0;
constexpr unsigned format_bits = 8;
constexpr unsigned sender_bits = 16;
constexpr unsigned counter_bits = FrameCipher::header_bytes * 8 - format_bits - sender_bits;

Nonce nonce_of(ByteView frame) {
    Nonce nonce{};
    std::copy_n(frame.begin(), FrameCipher::header_bytes, nonce.begin());
    return nonce;
}

}  // namespace

FrameCipher::FrameCipher(const NodeConfig& config, Seed seed)
    : self_(config.id), cipher_(config.key), counter_(Random(seed).next()) {}

Bytes FrameCipher::seal(ByteView body) {
    require(body.size() <= body_bytes_max, "a body fits its frame");
    BitWriter header;
    header.bits(format, format_bits);
    header.bits(static_cast<std::uint64_t>(self_), sender_bits);
    header.bits(counter_++, counter_bits);
    Bytes frame = std::move(header).take();
    const Nonce nonce = nonce_of(frame);
    cipher_.seal(nonce, nonce, body, frame);
    return frame;
}

std::optional<NodeId> FrameCipher::open(ByteView frame, Bytes& body) {
    if (frame.size() <= header_bytes + tag_bytes ||
        !cipher_.open(nonce_of(frame), nonce_of(frame), frame.subspan(header_bytes), body)) {
        return std::nullopt;
    }
    BitReader header(frame);
    header.bits(format_bits);
    return static_cast<NodeId>(header.bits(sender_bits));
}

bool FrameCipher::is_other_format(ByteView frame) {
    return !frame.empty() && frame.front() != format;
}

}  // namespace emberline::baseline
