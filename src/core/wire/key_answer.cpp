#include "core/wire/key_answer.h"

#include "core/base/formats.h"
#include "core/service/proof/crypto.h"

namespace emberline {

namespace {

// A brief label that names no node, which no sealed frame has.
constexpr unsigned label_bits = 24;
constexpr std::uint64_t label = wire_format_version;
constexpr unsigned went_on_bits = 32;

}  // namespace

OfferedWrap tagged_wrap(const MeshKey& key, const KeyAnswer& answer, NodeId node) {
    OfferedWrap offered = answer.wraps.at(node);
    offered.tag = {};
    const auto tag =
        hmac_sha256(derive_key<MeshKey>(key, "key answer"),
                    write_key_answer({answer.number, {{node, offered}}, answer.view, answer.order_works}));
    std::copy_n(tag.begin(), offered.tag.size(), offered.tag.begin());
    return offered;
}

void write_offered_wrap(BitWriter& out, const OfferedWrap& offered) {
    out.bits(static_cast<std::uint64_t>(offered.sitting), sitting_name_bits);
    out.bits(offered.went_on_at, went_on_bits);
    out.raw(offered.wrap);
    out.raw(offered.tag);
}

OfferedWrap read_offered_wrap(BitReader& in) {
    OfferedWrap offered{.sitting = static_cast<SittingName>(in.bits(sitting_name_bits))};
    offered.went_on_at = static_cast<std::uint32_t>(in.bits(went_on_bits));
    std::ranges::copy(in.raw(offered.wrap.size()), offered.wrap.begin());
    std::ranges::copy(in.raw(offered.tag.size()), offered.tag.begin());
    return offered;
}

Bytes write_key_answer(const KeyAnswer& answer) {
    BitWriter out;
    out.bits(label, label_bits);
    out.number(answer.number);
    out.number(answer.wraps.size() - 1);
    for (const auto& [node, wrap] : answer.wraps) {
        out.bits(static_cast<std::uint64_t>(node), node_bits);
        write_offered_wrap(out, wrap);
    }
    out.number(answer.view);
    out.flag(answer.order_works);
    return std::move(out).take();
}

std::optional<KeyAnswer> read_key_answer(ByteView frame) {
    BitReader in{frame};
    if (in.bits(label_bits) != label) {
        return std::nullopt;
    }
    KeyAnswer answer{.number = static_cast<KeyNumber>(in.number_up_to(~KeyNumber{0}))};
    for (std::uint64_t left = in.number_up_to(key_answer_wraps_max - 1) + 1; left > 0; --left) {
        const auto node = static_cast<NodeId>(in.bits(node_bits));
        answer.wraps[node] = read_offered_wrap(in);
    }
    answer.view = static_cast<ViewNumber>(in.number_up_to(~ViewNumber{0}));
    answer.order_works = in.flag();
    return in.ok() ? std::optional{std::move(answer)} : std::nullopt;
}

}  // namespace emberline
