#pragma once

#include <optional>

#include "core/base/formats.h"
#include "core/base/types.h"

namespace emberline {

// Says whose a data folder is, and what it must contain. Every commit saves one in the database, and then
// a copy beside it. Checksums cannot show what is missing, and SQLite takes a damaged write-ahead log for a
// short one; the seals show both.
struct Seal {
    std::uint32_t format = disk_format_version;  // first in every format; the rest is read only if it is ours
    MeshId mesh{};
    NodeId node{};
    std::uint64_t commits = 0;
    std::uint64_t records_digest = 0;  // the sum of the records' checksums
    LogIndex highest_index = 0;
};

// Always of one length, so that the copy can be overwritten in place.
[[nodiscard]] Bytes encode_seal(const Seal& seal);
[[nodiscard]] std::optional<Seal> decode_seal(ByteView stored);

}  // namespace emberline
