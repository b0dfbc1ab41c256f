// An urgent entry of release 2.0.0 that had no room for the tags of all that it cancelled has a Bloom filter.
// Lists of the keys followed as entries of their own, unless its console was lost first.
#pragma once

#include "core/service/console/command.h"

namespace emberline {

// All of a filter's keys whose stems are from `first` to `last`.
struct FormerKeyList {
    std::uint64_t filter = 0;  // its name
    std::uint64_t first = 0;
    std::uint64_t last = 0;
    std::vector<std::uint64_t> stems;
};

[[nodiscard]] std::optional<FormerKeyList> former_key_list_in(const Entry& entry);
[[nodiscard]] bool has_former_filter(const Entry& entry);
[[nodiscard]] std::uint64_t name_of_former_filter(const Entry& entry);
// It misses no command that the entry cancelled, but may name another.
[[nodiscard]] bool former_filter_may_name(const Entry& entry, const Submission& retry);

}  // namespace emberline
