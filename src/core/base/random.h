#pragma once

#include <cstdint>

#include "core/base/types.h"

namespace emberline {

enum class Seed : std::uint64_t {};

// Seeded chance. It avoids the standard distributions, whose results differ between C++ libraries.
class Random {
public:
    explicit Random(Seed seed) : state_(static_cast<std::uint64_t>(seed)) {}

    // SplitMix64: one word of state, so a stream per link or per symbol costs nothing to start.
    std::uint64_t next() {
        std::uint64_t mixed = state_ += 0x9e3779b97f4a7c15;
        mixed = (mixed ^ (mixed >> 30U)) * 0xbf58476d1ce4e5b9;
        mixed = (mixed ^ (mixed >> 27U)) * 0x94d049bb133111eb;
        return mixed ^ (mixed >> 31U);
    }
    // In [0, bound); the bias of the remainder is far below anything a run can show.
    std::uint64_t below(std::uint64_t bound) { return next() % bound; }
    double fraction() { return static_cast<double>(next() >> 11U) * 0x1p-53; }
    bool chance(double probability) { return fraction() < probability; }
    Duration between(Duration low, Duration high) {
        return low + Duration{below(static_cast<std::uint64_t>((high - low).count()) + 1)};
    }
    // The seed of an independent stream.
    Seed split() { return Seed{next()}; }

private:
    std::uint64_t state_;
};

}  // namespace emberline
