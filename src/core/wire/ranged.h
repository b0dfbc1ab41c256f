// Codes for numbers whose range both ends know.
#pragma once

#include <span>

#include "core/base/bits.h"

namespace emberline {

// One of `count` values, in truncated binary.
void write_choice(BitWriter& out, std::uint64_t value, std::uint64_t count);
[[nodiscard]] std::uint64_t read_choice(BitReader& in, std::uint64_t count);

// How `total` is spread over cells that hold `most` each: the left half's share, then each half likewise.
void write_spread(BitWriter& out, std::span<const int> cells, int total, int most);
void read_spread(BitReader& in, std::span<int> cells, int total, int most);

// A count that is likely to be near `guess`.
void write_near(BitWriter& out, int count, int guess);
[[nodiscard]] int read_near(BitReader& in, int guess, int most);

inline constexpr std::uint64_t stamp_gap_max = std::uint64_t{1} << 41U;  // past any slot

// A stamp, as its distance from another.
void write_stamp(BitWriter& out, Stamp stamp, Stamp near, unsigned order);
[[nodiscard]] Stamp read_stamp(BitReader& in, Stamp near, unsigned order);

// Sources publish their clocks in these steps, so nearly every stamp on air is a multiple, and takes three
// bits fewer.
inline constexpr Stamp clock_step = 8;

constexpr Stamp step_at_or_before(Stamp stamp) {
    return stamp / clock_step * clock_step;
}

constexpr Stamp step_at_or_after(Stamp stamp) {
    return step_at_or_before(stamp + clock_step - 1);
}

// A stamp that is usually on a clock step from `low` to `high`. Any other goes exactly, after an escape.
void write_step(BitWriter& out, Stamp stamp, Stamp low, Stamp high);
[[nodiscard]] Stamp read_step(BitReader& in, Stamp low, Stamp high);

}  // namespace emberline
