// What travels with a command's payload. docs/maintainers/disk.md has the layouts and the byte budget.
#pragma once

#include <string>

#include "core/entry/try_tag.h"
#include "core/replica/log/stored_entry.h"
#include "core/replica/order_host.h"

namespace emberline {

// Of an expiry or a long wait: a little over a year.
inline constexpr unsigned carried_seconds_bits = 25;
inline constexpr std::uint32_t carried_seconds_max = (1U << carried_seconds_bits) - 1;
inline constexpr unsigned carried_lead_bits = 9;
inline constexpr std::uint32_t carried_lead_max = (1U << carried_lead_bits) - 1;

// A forger can only guess, and each guess takes a frame: at the channel's 113 a second, one succeeds in 300
// years. Longer ones slow every command; journal/proofs.md has the figures.
inline constexpr std::size_t mac_bytes = 5;

// What a body's head grows by if its payload is compressed.
inline constexpr std::size_t compressed_head_bytes_max = 2;

[[nodiscard]] std::size_t proof_bytes(ProofKind kind, std::size_t targets);

// Why this cannot be a command, in words; nothing if it can.
[[nodiscard]] std::optional<std::string> command_body_fault(const Entry& entry);
// The shortest body that holds the entry, which must have no command_body_fault(). An entry has just one, so
// an exported log can be hashed again. A span is counted back from the entry's stamp: it is rounded outwards,
// and cut off there.
[[nodiscard]] Draft seal(const Entry& entry);
[[nodiscard]] Entry open_entry(LogIndex index, const StoredEntry& stored);
// Both are far cheaper than open_entry().
[[nodiscard]] ProofKind proof_kind_of(const StoredEntry& stored);
[[nodiscard]] bool has_tag_or_address(const StoredEntry& stored);

}  // namespace emberline
