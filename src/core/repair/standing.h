#pragma once

#include "core/base/types.h"

namespace emberline {

// Where a node stands. Every frame says this much of its sender.
struct Standing {
    ViewNumber view = 0;
    std::uint64_t frontier_parcels = 0;
    std::uint8_t notices = 0;  // a digest of its bulletin
    bool operator==(const Standing&) const = default;
};

enum class Urgency : std::uint8_t {
    none,
    background,  // refill and receipts: they should leave live traffic its share
    pressing,    // the order, here or at a neighbour, waits for it
};

}  // namespace emberline
