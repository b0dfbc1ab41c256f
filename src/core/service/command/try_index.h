#pragma once

#include <deque>

#include "core/disk/write_queue.h"

namespace emberline {

inline constexpr std::string_view try_page_prefix = "log/tries/";
inline constexpr std::string_view standing_page_prefix = "log/standing/";
// A key holds for so many entries: 72 hours of the mesh's peak load.
inline constexpr LogIndex tries_last_entries = 8'000'000;

// Which entries may have a given hash, in eight bytes each. It gives a few too many, so the caller reads
// them.
class TryIndex {
public:
    TryIndex(const Records& records, WriteQueue& writes, std::string_view prefix = try_page_prefix);

    void add(std::uint64_t hash, LogIndex index);
    // The low halves of all that were added with that hash.
    [[nodiscard]] std::vector<std::uint32_t> words_of(std::uint64_t hash) const;
    // Rising, and among the `tries_last_entries` before `end`.
    [[nodiscard]] std::vector<LogIndex> find(std::uint64_t hash, LogIndex end) const;
    // The last of all before `end`, or 0.
    [[nodiscard]] LogIndex last_before(std::uint64_t hash, LogIndex end) const;
    // It may have dropped keys of the entries up to this one, for room.
    [[nodiscard]] LogIndex dropped_through() const;

private:
    using Key = std::uint64_t;  // the low halves of a hash and an index

    // A page is small, since the newest is saved again with each key. A volume is large, for the search.
    struct Volume {
        std::uint64_t number = 0;
        std::vector<Key> keys;  // rising
        LogIndex first = 0;     // the index in the first that was added
    };

    Volume& volume_for(std::uint64_t page, Key key);
    [[nodiscard]] std::string record_of(std::uint64_t page) const;

    WriteQueue& writes_;
    std::string_view prefix_;
    std::deque<Volume> volumes_;          // oldest first
    std::vector<std::uint64_t> page_{0};  // the newest, as it is saved: its number, and then its keys
};

}  // namespace emberline
