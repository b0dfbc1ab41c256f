// A host with many nodes meets each with a cold cache. Found one by one, each cache line costs a trip to
// memory; asked for in advance, they travel together. Such hints change no result.
#pragma once

#include <atomic>
#include <span>

namespace emberline {

inline constexpr std::size_t cache_line_bytes = 64;

template <class Element>
void prefetch(std::span<const Element> elements) {
    const std::span<const std::byte> bytes = std::as_bytes(elements);
    for (std::size_t at = 0; at < bytes.size(); at += cache_line_bytes) {
        __builtin_prefetch(&bytes[at]);
    }
    if (!bytes.empty()) {
        __builtin_prefetch(&bytes.back());
    }
    // GCC drops a call that does nothing but prefetch. This fence emits no code, and prevents that.
    std::atomic_signal_fence(std::memory_order_acquire);
}

}  // namespace emberline
