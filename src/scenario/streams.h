// The independent streams of chance that a run draws from its scenario's seed.
#pragma once

#include "core/base/random.h"

namespace emberline {

// The numbers go into the seeds, so they never change.
enum class Stream : std::uint8_t {
    payload = 0,
    shadowing = 1,
    provisioning = 2,
    boot = 3,
    clock = 4,
    link_loss = 5,
    fading = 6,
    node = 7,
    disk = 8,
    authority = 9,
    ip_link = 10
};

// Each step mixes fully, so neighbouring seeds and items give unrelated streams.
inline Random stream_of(std::uint64_t seed, Stream stream, std::uint64_t item = 0) {
    const std::uint64_t of_seed = Random{Seed{~seed}}.next();
    const std::uint64_t of_stream = Random{Seed{of_seed + static_cast<std::uint64_t>(stream)}}.next();
    return Random{Random{Seed{of_stream + item}}.split()};
}

}  // namespace emberline
