// What a proof covers, and which kind a command must have. docs/operators/security.md has the table.
#pragma once

#include "core/entry/entry.h"

namespace emberline {

// The weakest kind that this command may have when it travels alone: the strongest that needs no further
// frame. Saved logs are judged by it, so it must never grow stricter.
[[nodiscard]] ProofKind weakest_proof(const Entry& entry);
// Gives `entry` a proof of that kind, of the right length and all zeros.
void set_blank_proof(Entry& entry, ProofKind kind);

[[nodiscard]] bool has_mac_for(const Entry& entry, NodeId unit);
[[nodiscard]] Bytes mac_for(const Entry& entry, NodeId unit);  // it must have one

// The text that is signed for the entries of one message: all but the proof's own bytes, in their order.
[[nodiscard]] Bytes proven_text(MeshId mesh, std::span<const Entry> message);

}  // namespace emberline
