// How an urgent entry names the keyed commands that it overtook, so that another disk of its console sends
// no retry of theirs. docs/maintainers/disk.md has the layout.
#pragma once

#include <set>
#include <span>

#include "core/service/command/command_body.h"
#include "core/service/command/retry_tag.h"

namespace emberline {

inline constexpr std::uint64_t stems_end = std::uint64_t{1} << (retry_tag_bits_max - tag_suffix_bits);

// All the keys of a filter whose stems are from `from` to before `to`.
struct KeyList {
    std::uint32_t filter = 0;  // its name
    std::uint64_t from = 0;
    std::uint64_t to = 0;
    std::vector<std::uint64_t> stems;
};

// Their tags while these fit, and past that a Bloom filter. That misses none, but may name a stranger, so
// lists of the keys follow it as entries of their own.
class OvertakenNames {
public:
    // It passes over a command with no key.
    void add(const Submission& routine);
    [[nodiscard]] std::vector<RetryTag> marks() const;
    // As payloads; none unless the marks are a filter.
    [[nodiscard]] std::vector<Bytes> lists() const;

private:
    std::set<RetryTag> tags_;
    std::vector<RetryTag> filter_;
};

[[nodiscard]] bool is_filter(std::span<const RetryTag> marks);
[[nodiscard]] std::uint32_t name_of_filter(std::span<const RetryTag> filter);
[[nodiscard]] bool filter_names(std::span<const RetryTag> filter, const Submission& routine);
[[nodiscard]] std::optional<KeyList> read_key_list(ByteView payload);

}  // namespace emberline
