// The disk port. A store keeps opaque bytes: named records, and log entries by index. It checksums them,
// and never returns damaged ones.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/base/types.h"

namespace emberline {

using WriteId = std::uint64_t;  // rises from 1 in each boot

// Saved whole or not at all. A node has one under way at most.
struct WriteBatch {
    WriteId id = 0;
    std::map<std::string, std::optional<Bytes>> records;  // no value: erase it
    std::map<LogIndex, Bytes> entries;
    bool is_hurried = false;  // other nodes count on its taking the usual time, so tidying up should wait
};

using Records = std::map<std::string, Bytes>;

// What a store found at boot.
struct Recovered {
    Records records;
    bool damaged = false;  // some records were unreadable, and are missing from the above
    std::vector<std::string>
        upgraded;  // the keys of those that were rewritten or dropped since, and are to be saved
};

class LogReader {
public:
    virtual ~LogReader() = default;
    // A saved entry; nothing if it is absent or damaged.
    [[nodiscard]] virtual std::optional<Bytes> read_entry(LogIndex index) const = 0;
};

}  // namespace emberline
