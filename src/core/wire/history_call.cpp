#include "core/wire/history_call.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "core/base/bits.h"
#include "core/base/formats.h"
#include "core/service/proof/crypto.h"
#include "core/wire/frame_cipher.h"

namespace emberline {

namespace {

// As a key answer's, but with view 1.
constexpr unsigned label_bits = 24;
constexpr std::uint64_t label = wire_format_version | 1U << 4U;

}  // namespace

Bytes write_history_call(MeshId mesh, const HistoryCall& call) {
    BitWriter out;
    out.bits(label, label_bits);
    out.bits(static_cast<std::uint64_t>(call.node), node_bits);
    out.number(call.own_since);
    out.number(call.view);
    out.number(call.key);
    out.flag(call.knows_of_split);
    out.number(call.unprompted);
    out.number(static_cast<std::uint64_t>(call.prompted_at));
    out.flag(call.order_works);
    Bytes frame = std::move(out).take();

    std::array<std::uint8_t, sizeof mesh> key{};
    boost::endian::store_little_u64(key.data(), static_cast<std::uint64_t>(mesh));
    const auto tag = hmac_sha256(key, frame);
    frame.insert(frame.end(), tag.begin(), tag.begin() + tag_bytes);
    return frame;
}

std::optional<HistoryCall> read_history_call(MeshId mesh, ByteView frame) {
    BitReader in{frame};
    if (in.bits(label_bits) != label) {
        return std::nullopt;
    }
    const HistoryCall call{.node = static_cast<NodeId>(in.bits(node_bits)),
                           .own_since = static_cast<AdminNumber>(in.number_up_to(~AdminNumber{0})),
                           .view = static_cast<ViewNumber>(in.number_up_to(~ViewNumber{0})),
                           .key = static_cast<KeyNumber>(in.number_up_to(~KeyNumber{0})),
                           .knows_of_split = in.flag(),
                           .unprompted = static_cast<std::uint32_t>(in.number_up_to(~std::uint32_t{0})),
                           .prompted_at = static_cast<Stamp>(in.number_up_to(slot_limit)),
                           .order_works = in.flag()};
    return in.ok() && std::ranges::equal(frame, write_history_call(mesh, call)) ? std::optional{call}
                                                                                : std::nullopt;
}

}  // namespace emberline
