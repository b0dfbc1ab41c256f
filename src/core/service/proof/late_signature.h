// A console's word that it gave some commands whose MACs were for a unit's predecessor.
// docs/maintainers/revocation.md has the rules.
#pragma once

#include "core/entry/entry.h"
#include "core/port/credentials.h"

namespace emberline {

// Of an entry's proven_text(). A forger must match one that the console has made, so collisions do not count.
using TextDigest = std::array<std::uint8_t, 14>;
inline constexpr std::size_t late_digests_max = 64;  // they fit a command's payload

struct LateSignature {
    NodeId unit{};
    LogIndex through = 0;  // the console will sign for no other entry to that unit up to here
    std::vector<TextDigest> digests;
    bool operator==(const LateSignature&) const = default;
};

[[nodiscard]] TextDigest digest_of(MeshId mesh, const Entry& entry);
// Whether the entry has that unit's MAC under that key.
[[nodiscard]] bool has_mac_under(const PairKey& key, MeshId mesh, const Entry& entry, NodeId unit);

// As a command's payload, which is for no application.
[[nodiscard]] Bytes sign_late(const SigningKey& console, MeshId mesh, const LateSignature& late);
// Nothing if the payload is none. This does not check the signature, which costs far more.
[[nodiscard]] std::optional<LateSignature> read_late_signature(ByteView payload);
[[nodiscard]] bool is_late_signature_of(const PublicKey& console, MeshId mesh, ByteView payload);

}  // namespace emberline
