#include "core/service/proof/late_signature.h"

#include "core/base/bits.h"
#include "core/entry/admin_record.h"
#include "core/entry/command_body.h"
#include "core/entry/proof_check.h"
#include "core/port/crypto.h"
#include "core/service/proof/proof.h"

namespace emberline {

namespace {

constexpr std::string_view purpose = "emberline late signature";

Bytes signed_text(MeshId mesh, ByteView unsigned_part) {
    BitWriter text;
    text.raw(Bytes(purpose.begin(), purpose.end()));
    text.bits(static_cast<std::uint64_t>(mesh), mesh_bits);
    text.raw(unsigned_part);
    return std::move(text).take();
}

}  // namespace

TextDigest digest_of(MeshId mesh, const Entry& entry) {
    const auto whole = hmac_sha256(Bytes(purpose.begin(), purpose.end()), proven_text(mesh, {&entry, 1}));
    TextDigest digest{};
    std::copy_n(whole.begin(), digest.size(), digest.begin());
    return digest;
}

bool has_mac_under(const PairKey& key, MeshId mesh, const Entry& entry, NodeId unit) {
    return run_check(MacCheck{key, proven_text(mesh, {&entry, 1}), mac_for(entry, unit)}) ==
           Finding::authentic;
}

Bytes sign_late(const SigningKey& console, MeshId mesh, const LateSignature& late) {
    BitWriter out;
    out.bits(static_cast<std::uint64_t>(late.unit), node_bits);
    out.number(late.through);
    out.number(late.digests.size());
    for (const TextDigest& digest : late.digests) {
        out.raw(digest);
    }
    Bytes payload = mark_late_signature(out.bytes());
    std::ranges::copy(sign(console, signed_text(mesh, payload)), std::back_inserter(payload));
    return payload;
}

std::optional<LateSignature> read_late_signature(ByteView payload) {
    BitReader in{late_signature_in(payload)};
    LateSignature late{static_cast<NodeId>(in.bits(node_bits)), in.number_up_to(log_index_max)};
    late.digests.resize(in.number_up_to(late_digests_max));
    for (TextDigest& digest : late.digests) {
        std::ranges::copy(in.raw(digest.size()), digest.begin());
    }
    return in.rest().size() == signature_bytes && in.ok() ? std::optional{std::move(late)} : std::nullopt;
}

bool is_late_signature_of(const PublicKey& console, MeshId mesh, ByteView payload) {
    return payload.size() > signature_bytes &&
           is_signed_by(console, signed_text(mesh, payload.first(payload.size() - signature_bytes)),
                        payload.last(signature_bytes));
}

}  // namespace emberline
