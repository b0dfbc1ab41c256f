#pragma once

#include "core/base/types.h"

namespace emberline {

// Where a node stands. Every frame says this much of its sender.
struct PeerSummary {
    ViewNumber view = 0;
    std::uint64_t committed_messages = 0;
    std::uint8_t notices = 0;  // a digest of its gossip store
    bool has_notices = true;
    bool operator==(const PeerSummary&) const = default;
};

// What live traffic leaves to refill. There is none while the order falls behind.
enum class Room : std::uint8_t { none, little, ample };

// What a booking asks of a node in one slot.
enum class SlotUse : std::uint8_t { as_usual, unbooked, quiet, repair };

enum class Urgency : std::uint8_t {
    none,
    spare,       // only if the chance would go unused
    background,  // refill and receipts: they should leave live traffic its share
    pressing,    // the order, here or at a neighbour, waits for it
};

}  // namespace emberline
