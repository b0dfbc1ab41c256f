#include "core/wire/key_answer.h"

#include "core/base/two_way.h"
#include "core/port/crypto.h"
#include "core/wire/frame_cipher.h"

namespace emberline {

namespace {

using namespace two_way;

void code_answer(auto& io, auto& answer) {
    const std::uint64_t label = clear_label(ClearKind::key_answer);
    check(io, bits(io, label, clear_label_bits) == label);
    number(io, answer.number);
    list(io, answer.wraps, {.most = key_answer_wraps_max, .least = 1}, [&](auto& offer) {
        bits(io, offer.first, node_bits);
        code_offered_wrap(io, offer.second);
    });
    number(io, answer.view);
    flag(io, answer.order_works);
    number(io, answer.history);
}

}  // namespace

OfferedWrap tagged_wrap(const MeshKey& key, const KeyAnswer& answer, NodeId node) {
    OfferedWrap offered = answer.wraps.at(node);
    offered.tag = {};
    const auto tag =
        hmac_sha256(derive_key<MeshKey>(key, "key answer"),
                    write_key_answer(
                        {answer.number, {{node, offered}}, answer.view, answer.order_works, answer.history}));
    std::copy_n(tag.begin(), offered.tag.size(), offered.tag.begin());
    return offered;
}

template <typename Io, typename Offered>
void code_offered_wrap(Io& io, Offered& offered) {
    bits(io, offered.sitting, sitting_name_bits);
    raw(io, offered.wrap);
    raw(io, offered.tag);
}
template void code_offered_wrap(BitWriter&, const OfferedWrap&);
template void code_offered_wrap(BitReader&, OfferedWrap&);

Bytes write_key_answer(const KeyAnswer& answer) {
    BitWriter out;
    code_answer(out, answer);
    return std::move(out).take();
}

std::optional<KeyAnswer> read_key_answer(ByteView frame) {
    BitReader in{frame};
    KeyAnswer answer;
    code_answer(in, answer);
    return in.ok() ? std::optional{std::move(answer)} : std::nullopt;
}

}  // namespace emberline
