#include "core/wire/key_call.h"

#include <openssl/crypto.h>

#include <boost/endian/conversion.hpp>

#include "core/base/bits.h"
#include "core/port/crypto.h"
#include "core/wire/frame_cipher.h"

namespace emberline {

Bytes write_key_call(MeshId mesh, const KeyCall& call) {
    BitWriter out;
    out.bits(clear_label(ClearKind::key_call), clear_label_bits);
    out.bits(static_cast<std::uint64_t>(call.node), node_bits);
    out.number(call.view);
    out.number(call.key);
    out.number(call.history);
    out.number(call.unprompted);
    Bytes frame = std::move(out).take();

    std::array<std::uint8_t, sizeof mesh> key{};
    boost::endian::store_little_u64(key.data(), static_cast<std::uint64_t>(mesh));
    const auto tag = hmac_sha256(key, frame);
    frame.insert(frame.end(), tag.begin(), tag.begin() + tag_bytes);
    return frame;
}

std::optional<KeyCall> read_key_call(MeshId mesh, ByteView frame) {
    BitReader in{frame};
    if (in.bits(clear_label_bits) != clear_label(ClearKind::key_call)) {
        return std::nullopt;
    }
    const KeyCall call{.node = static_cast<NodeId>(in.bits(node_bits)),
                       .view = static_cast<ViewNumber>(in.number_up_to(~ViewNumber{0})),
                       .key = static_cast<KeyNumber>(in.number_up_to(~KeyNumber{0})),
                       .history = static_cast<std::uint16_t>(in.number_up_to(UINT16_MAX)),
                       .unprompted = static_cast<std::uint32_t>(in.number_up_to(~std::uint32_t{0}))};
    const Bytes expected = write_key_call(mesh, call);
    const bool holds = in.ok() && frame.size() == expected.size() &&
                       CRYPTO_memcmp(frame.data(), expected.data(), frame.size()) == 0;
    return holds ? std::optional{call} : std::nullopt;
}

}  // namespace emberline
