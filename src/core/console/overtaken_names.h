// How an urgent entry names the keyed commands that it overtook, so that another disk of its console sends
// no retry of theirs. docs/maintainers/disk.md has the layout.
#pragma once

#include <set>
#include <span>

#include "core/console/command.h"

namespace emberline {

// Their tags while these fit, and past that a Bloom filter. That misses none, but may name a stranger.
class OvertakenNames {
public:
    // It passes over a command with no key.
    void add(const Submission& routine);
    [[nodiscard]] std::vector<RetryTag> marks() const;

private:
    std::set<RetryTag> tags_;  // one more than fit, at most
    std::vector<RetryTag> filter_;
};

[[nodiscard]] bool is_filter(std::span<const RetryTag> marks);
// It would name over one new key in 18,000, which takes some 120 keys.
[[nodiscard]] bool is_crowded(std::span<const RetryTag> filter);
[[nodiscard]] bool filter_names(std::span<const RetryTag> filter, const Submission& routine);

}  // namespace emberline
