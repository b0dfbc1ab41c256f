// An entry's hash, its form on disk and its form on air. docs/maintainers/disk.md has the layouts.
#pragma once

#include <optional>

#include "core/base/dictionary.h"
#include "core/replica/message.h"

namespace emberline {

// Far past any real log, and small enough that arithmetic on an index never overflows.
inline constexpr LogIndex log_index_max = LogIndex{1} << 53U;
inline constexpr std::size_t message_entries_max = 256;
inline constexpr std::size_t entry_links_max = 513;

// The log saves these for its judge, and knows none of their values.
enum class Verdict : std::uint8_t;
enum class NameKey : std::uint32_t;

struct StoredEntry {
    NodeId console{};
    Stamp stamp = 0;
    MessageKind kind = MessageKind::plain;  // never control
    Bytes body;
    LogHash hash = 0;
    std::optional<Verdict> verdict;  // once judged, if it has a condition or a tag
    // For each key that it names, how far back the last entry with that key is. Only on disk, once judged.
    std::vector<LogIndex> links;
    std::optional<LogIndex> repeat_of;  // likewise: its first try, or 0 if an urgent command cancelled that
    Dictionary dictionary;              // never saved: its log's, so that no reader can be without it
    bool operator==(const StoredEntry&) const = default;
};

// The hash at index 0. It differs between meshes, so their logs never chain onto one another.
[[nodiscard]] LogHash chain_seed(MeshId mesh);
// The hash that `entry` has when it follows `previous`.
[[nodiscard]] LogHash chain(LogHash previous, const StoredEntry& entry);

[[nodiscard]] Bytes encode_stored(const StoredEntry& entry);
[[nodiscard]] std::optional<StoredEntry> decode_stored(ByteView bytes);

inline constexpr unsigned packed_stamp_bits_max = 56;

// On air, the hash is cut to the bits that the stamp leaves free: 31 or more in a mesh's first three days.
[[nodiscard]] Bytes pack(const StoredEntry& entry);
[[nodiscard]] std::optional<StoredEntry> unpack(ByteView packed);
// An unpacked entry's whole hash, if it follows `previous`.
[[nodiscard]] std::optional<LogHash> complete_hash(LogHash previous, const StoredEntry& unpacked);

}  // namespace emberline
