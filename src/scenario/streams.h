// The independent streams of chance that a run draws from its scenario's seed.
#pragma once

#include "core/base/random.h"

namespace emberline {

enum class Stream : std::uint8_t {
    payload,
    shadowing,
    provisioning,
    boot,
    clock,
    link_loss,
    node = 7,  // the numbers go into the seeds, so they never change
    disk
};

// Each step mixes fully, so neighbouring seeds and items give unrelated streams.
inline Random stream_of(std::uint64_t seed, Stream stream, std::uint64_t item = 0) {
    const std::uint64_t of_seed = Random{Seed{~seed}}.next();
    const std::uint64_t of_stream = Random{Seed{of_seed + static_cast<std::uint64_t>(stream)}}.next();
    return Random{Random{Seed{of_stream + item}}.split()};
}

}  // namespace emberline
