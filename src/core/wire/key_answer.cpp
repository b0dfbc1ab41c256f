#include "core/wire/key_answer.h"

#include "core/base/bits.h"
#include "core/base/formats.h"

namespace emberline {

namespace {

// A brief label that names no node, which no sealed frame has.
constexpr unsigned label_bits = 24;
constexpr std::uint64_t label = wire_format_version;

}  // namespace

Bytes write_key_answer(const KeyAnswer& answer) {
    BitWriter out;
    out.bits(label, label_bits);
    out.number(answer.number);
    out.number(answer.wraps.size() - 1);
    for (const auto& [node, wrap] : answer.wraps) {
        out.bits(static_cast<std::uint64_t>(node), node_bits);
        out.raw(wrap);
    }
    out.number(answer.view);
    return std::move(out).take();
}

std::optional<KeyAnswer> read_key_answer(ByteView frame) {
    BitReader in{frame};
    if (in.bits(label_bits) != label) {
        return std::nullopt;
    }
    KeyAnswer answer{.number = static_cast<KeyNumber>(in.number_up_to(~KeyNumber{0}))};
    for (std::uint64_t left = in.number_up_to(key_answer_wraps_max - 1) + 1; left > 0; --left) {
        KeyWrap& wrap = answer.wraps[static_cast<NodeId>(in.bits(node_bits))];
        std::ranges::copy(in.raw(wrap.size()), wrap.begin());
    }
    answer.view = static_cast<ViewNumber>(in.number_up_to(~ViewNumber{0}));
    return in.ok() ? std::optional{std::move(answer)} : std::nullopt;
}

}  // namespace emberline
