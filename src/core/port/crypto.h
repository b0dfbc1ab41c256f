// OpenSSL's standard constructions, as proofs and orders use them. Any thread may call these.
#pragma once

#include <string_view>

#include "core/port/credentials.h"

namespace emberline {

using Signature = std::array<std::uint8_t, signature_bytes>;

// Ed25519 (RFC 8032). A signature draws no chance, so a seed still replays a run.
[[nodiscard]] PublicKey public_key_of(const SigningKey& key);
[[nodiscard]] Signature sign(const SigningKey& key, ByteView text);
[[nodiscard]] bool is_signed_by(const PublicKey& key, ByteView text, ByteView signature);

// X25519 (RFC 7748) between two Ed25519 keys, so that a unit needs only one. Nothing if `other` is of low
// order.
using SharedSecret = std::array<std::uint8_t, 32>;
[[nodiscard]] std::optional<SharedSecret> shared_secret(const SigningKey& own, const PublicKey& other);

[[nodiscard]] std::array<std::uint8_t, 32> hmac_sha256(ByteView key, ByteView text);

// HKDF-Expand with SHA-256 (RFC 5869). `secret` must be a key already. Each purpose gives
// unrelated keys, as does each `detail`.
void expand_key(ByteView secret, std::string_view purpose, ByteView detail, std::span<std::uint8_t> key);

template <typename Key>
[[nodiscard]] Key derive_key(ByteView secret, std::string_view purpose, ByteView detail = {}) {
    Key key{};
    expand_key(secret, purpose, detail, key);
    return key;
}

// A target works this out; a console has it from its bundle.
[[nodiscard]] inline PairKey pair_key_of(const NodeKey& target, const PublicKey& console) {
    return derive_key<PairKey>(target, "pair", console);
}

}  // namespace emberline
