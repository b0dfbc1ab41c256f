// Hints that memory is about to be read. They change no result.
//
// A host with many nodes meets each with a cold cache, and an event reads some hundreds of cache lines.
// Found one by one, each costs a trip to memory; asked for at the start, they travel together.
#pragma once

#include <ranges>
#include <span>

namespace emberline {

inline void prefetch_bytes(std::span<const std::byte> bytes) {
    constexpr std::size_t cache_line_bytes = 64;
    for (std::size_t at = 0; at < bytes.size(); at += cache_line_bytes) {
        __builtin_prefetch(&bytes[at]);
    }
    if (!bytes.empty()) {
        __builtin_prefetch(&bytes.back());
    }
}

// An object's own bytes, or a contiguous range's elements; never what they point to.
template <class Part>
void prefetch(const Part& part) {
    if constexpr (std::ranges::range<Part>) {
        prefetch_bytes(std::as_bytes(std::span{std::to_address(part.begin()), part.size()}));
    } else {
        prefetch_bytes(std::as_bytes(std::span{&part, 1}));
    }
}

template <class... Parts>
void prefetch(const Parts&... parts) {
    (prefetch(parts), ...);
}

}  // namespace emberline
