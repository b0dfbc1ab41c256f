// Mesh time is not one clock. Each boot starts its own, and steps forward to any later one that it hears. A
// name stands for one reading that runs on with real time, for ever, whether or not anyone still follows it.
#pragma once

#include "core/base/bits.h"

namespace emberline {

enum class ClockName : std::uint32_t {};
inline constexpr unsigned clock_name_bits = 8 * sizeof(ClockName);

// A smaller move is the syncing of two nodes that follow one clock.
inline constexpr Stamp clock_step_min = 10;
// What two readings of one clock may differ by: such a move, and the errors of some hops.
inline constexpr Stamp clock_margin = 16;
// Mesh time ends here, so no two clocks are further apart.
inline constexpr Stamp clock_offset_max = Stamp{1} << 40;

// Mesh time may run fast by what a crystal does, and by what passes for its creep.
[[nodiscard]] constexpr Stamp surely_passed(Stamp ticks) {
    constexpr Stamp fast_divisor = 900;
    return ticks - (ticks < 0 ? -ticks : ticks) / fast_divisor;
}

// That clock reads `lag` less than the one that is spoken of. This stays true, so a replay does no harm.
struct ClockLink {
    ClockName name{};
    Stamp lag = 0;
};

// A source's word, in the order, that its later stamps are by this clock.
struct ClockAnnouncement {
    static constexpr std::size_t links_max = 4;

    ClockName name{};
    Stamp reading = 0;             // none of them is earlier
    std::vector<ClockLink> links;  // the clocks that it followed before, the latest first
};

inline void write_name(BitWriter& out, ClockName name) {
    out.bits(static_cast<std::uint32_t>(name), clock_name_bits);
}

inline ClockName read_name(BitReader& in) {
    return static_cast<ClockName>(in.bits(clock_name_bits));
}

}  // namespace emberline
