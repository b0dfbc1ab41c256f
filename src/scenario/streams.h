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
    ip_link = 10,
    acting = 11
};

[[nodiscard]] Random stream_of(std::uint64_t seed, Stream stream, std::uint64_t item = 0);

// Each draw gives the nodes other streams and leaves the world's alone, as any change on the air does.
// A thread begins with the draw that EMBERLINE_DRAW names, or with 0. Throws InputError.
[[nodiscard]] std::uint32_t& this_draw();

}  // namespace emberline
