// A host with many nodes meets each with a cold cache. Found one by one, each cache line costs a trip to
// memory; read in advance, they travel together. That changes no result.
#pragma once

#include <algorithm>
#include <ranges>
#include <span>

namespace emberline {

// It really reads, since processors drop most of a long run of prefetch instructions.
inline void preload_bytes(std::span<const std::byte> bytes) {
    constexpr std::size_t cache_line_bytes = 64;
    const volatile std::byte* const first = bytes.data();
    for (std::size_t at = 0; at < bytes.size(); at += cache_line_bytes) {
        [[maybe_unused]] const std::byte read = first[at];
    }
    if (!bytes.empty()) {
        [[maybe_unused]] const std::byte read = first[bytes.size() - 1];
    }
}

// Of an object its own bytes, and of a contiguous container the last elements, which tend to be the newest.
template <class Part>
void preload(const Part& part) {
    if constexpr (std::ranges::range<Part>) {
        constexpr std::size_t bytes_max = 768;  // more costs more than the misses that it saves
        const auto all = std::as_bytes(std::span{std::to_address(part.begin()), part.size()});
        preload_bytes(all.last(std::min(all.size(), bytes_max)));
    } else {
        preload_bytes(std::as_bytes(std::span{&part, 1}));
    }
}

void preload(const auto&... parts) {
    (preload(parts), ...);
}

}  // namespace emberline
