#include "core/service/proof/proof.h"

#include "core/base/bits.h"
#include "core/entry/command_body.h"

namespace emberline {

namespace {

// Every mix is as long as its longest fragment, so only a MAC may take a frame's last, dearest bytes.
constexpr std::size_t signed_body_bytes_max = 224;
constexpr std::size_t unproven_body_bytes_max = 225;
constexpr std::size_t maced_body_bytes_max = 228;
static_assert(maced_body_bytes_max <= fragment_bytes);

constexpr std::string_view proof_purpose = "emberline command";

ProofKind weakest_for_length(const Entry& entry) {
    auto fits_with = [trial = entry](ProofKind kind, std::size_t bytes_max) mutable {
        set_blank_proof(trial, kind);
        return seal(trial).body.size() <= bytes_max;
    };
    // A zone may have other members by the time of a retry, and those must be able to check the first try.
    if (entry.zone || !listed_zones(entry).empty() ||
        fits_with(ProofKind::signature, signed_body_bytes_max)) {
        return ProofKind::signature;
    }
    if (!entry.targets.empty()) {
        return fits_with(ProofKind::macs, maced_body_bytes_max) ? ProofKind::macs : ProofKind::signature;
    }
    // A short tag takes a byte more than an earlier release's, and no payload must need a second frame for
    // that.
    const std::size_t more = try_tag_of(entry).value_or(TryTag{}).is_short ? 1 : 0;
    return fits_with(ProofKind::none, unproven_body_bytes_max + more) ? ProofKind::none
                                                                      : ProofKind::signature;
}

}  // namespace

void set_blank_proof(Entry& entry, ProofKind kind) {
    entry.proof = {kind, Bytes(proof_bytes(kind, entry.targets.size()))};
}

// Compression may win a command a signature, but never loses it one.
ProofKind weakest_proof(const Entry& entry) {
    const ProofKind weakest = weakest_for_length(entry);
    if (entry.compressed.empty() || weakest == ProofKind::signature) {
        return weakest;
    }
    Entry plain = entry;
    plain.compressed.clear();
    return weakest_for_length(plain);
}

bool has_mac_for(const Entry& entry, NodeId unit) {
    return entry.proof.kind == ProofKind::macs && !entry.zone && std::ranges::count(entry.targets, unit) > 0;
}

Bytes mac_for(const Entry& entry, NodeId unit) {
    const auto place =
        static_cast<std::size_t>(std::ranges::find(entry.targets, unit) - entry.targets.begin());
    const ByteView mac = ByteView{entry.proof.bytes}.subspan(place * mac_bytes, mac_bytes);
    return {mac.begin(), mac.end()};
}

Bytes proven_text(MeshId mesh, std::span<const Entry> message) {
    BitWriter text;
    text.raw(Bytes(proof_purpose.begin(), proof_purpose.end()));
    text.bits(static_cast<std::uint64_t>(mesh), mesh_bits);
    text.bits(static_cast<std::uint64_t>(message.front().console), node_bits);
    text.number(static_cast<std::uint64_t>(message.front().stamp));
    for (const Entry& entry : message) {
        const Draft sealed = seal(entry);
        text.number(static_cast<std::uint64_t>(sealed.kind));
        text.blob(ByteView{sealed.body}.first(sealed.body.size() - entry.proof.bytes.size()));
    }
    return std::move(text).take();
}

}  // namespace emberline
