#pragma once

#include "core/replica/log/log_feed.h"

namespace emberline {

// Each gap is saved with every write, so past this many the last two become one, and are fetched whole.
inline constexpr std::size_t gaps_max = 64;

// The indexes that a log lacks, as rising ranges that do not touch.
class Gaps {
public:
    void add(IndexRange range);
    void remove_through(LogIndex index);
    void remove_after(LogIndex index);

    [[nodiscard]] std::optional<IndexRange> around(LogIndex index) const;
    [[nodiscard]] bool empty() const { return ranges_.empty(); }
    [[nodiscard]] std::uint64_t entries() const;
    [[nodiscard]] const std::vector<IndexRange>& ranges() const { return ranges_; }
    bool operator==(const Gaps&) const = default;

private:
    std::vector<IndexRange> ranges_;
};

}  // namespace emberline
