#pragma once

#include <ranges>
#include <vector>

#include "core/base/prefetch.h"

namespace emberline {

// Where the memory lies that most of a node's events read, so that a host with many nodes can prefetch it.
// It is only a hint: it may be incomplete, and out of date.
class Footprint {
public:
    // Of an object its own bytes, and of a contiguous container the last elements, which tend to be the newest.
    void add(const auto&... parts) { (places_.push_back(bytes_of(parts)), ...); }
    void clear() { places_.clear(); }

    void prefetch() const {
        for (const Place place : places_) {
            emberline::prefetch(place);
        }
    }

private:
    using Place = std::span<const std::byte>;
    static constexpr std::size_t container_bytes_max = 4096;

    static Place bytes_of(const auto& object) { return std::as_bytes(std::span{&object, 1}); }
    static Place bytes_of(const std::ranges::range auto& container) {
        const Place all = std::as_bytes(std::span{container.begin().operator->(), container.size()});
        return all.last(std::min(all.size(), container_bytes_max));
    }

    std::vector<Place> places_;
};

}  // namespace emberline
