// What a sweep's frame has before its report and watermarks.
#pragma once

#include "core/wire/callees.h"

namespace emberline {

// A console or a voter that has sent a sweep on its way to the root. The farther is the greater.
struct SweepStart {
    float distance = 0;
    NodeId node{};
    auto operator<=>(const SweepStart&) const = default;
};

struct SweepHead {
    VoterIndex root = 0;
    Callees callees;
    bool is_inward = false;
    std::int64_t age = 0;  // in slots, since it set out
    // Inward only.
    SweepStart start;
    unsigned passes = 0;  // from hand to hand, so far
    // Outward only.
    unsigned period_steps = 0;

    bool operator==(const SweepHead&) const = default;
};

inline constexpr unsigned sweep_period_bits = 4;

void write_sweep(BitWriter& out, const SweepHead& head);
[[nodiscard]] SweepHead read_sweep(BitReader& in);

}  // namespace emberline
