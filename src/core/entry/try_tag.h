// What an entry carries so that every node can tell a retry from a new command.
#pragma once

#include "core/entry/entry.h"

namespace emberline {

inline constexpr unsigned retry_tag_bits_min = 30;
inline constexpr unsigned retry_tag_bits_max = 46;
// No shorter command has a short tag.
inline constexpr std::size_t short_tag_payload_bytes_min = 180;

struct TryTag {
    std::uint64_t hash = 0;      // of the key, and the command as its client gave it
    bool is_short = false;       // only the hash's low bits travel, since the rest would take another frame
    bool is_checked = false;     // its console had read its whole log, and found no earlier try
    bool is_remainder = false;   // before disk format 6: an urgent command took some of its targets
    bool demands_proof = false;  // so an unsigned entry is no try of it
    bool operator==(const TryTag&) const = default;
};

// Entry::retry_tag is either one of these, packed, or a bare hash from before disk format 4. The log does
// not judge those, so that they keep their verdicts.
[[nodiscard]] RetryTag packed(const TryTag& tag);
[[nodiscard]] std::optional<TryTag> try_tag_of(const Entry& entry);

// A checked tag vouches only for the log that its console had. Entry::unseen says where that ended, in steps
// of the sources' clocks, unless bytes are tight and the lag is usual.
inline constexpr std::uint32_t unseen_max = (1U << 20U) - 1;  // 20 hours or more: it vouches for nothing
[[nodiscard]] std::optional<std::uint32_t> unseen_field(Stamp stamp, Stamp unseen_ticks, bool is_tight);
[[nodiscard]] Stamp checked_through(const Entry& entry);

[[nodiscard]] TryTag shortened(TryTag tag);
[[nodiscard]] bool have_same_hash(const TryTag& one, const TryTag& other);

// Stands for a tag and its payload together, so that a short tag can clash only among equal payloads.
using TryMark = std::uint64_t;
[[nodiscard]] TryMark mark_of(const TryTag& tag, ByteView payload);

}  // namespace emberline
