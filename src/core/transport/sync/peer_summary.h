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

// What live traffic leaves to refill.
enum class Room : std::uint8_t {
    none,    // the order is falling behind
    little,  // every slot is in use, or links are weak
    some,    // enough for a brief refill to book slots
    ample,
};

// What refill makes of one slot.
enum class SlotUse : std::uint8_t {
    as_usual,
    idle,      // the air is so empty that a symbol may go in it, whoever owns it
    owners,    // a stream passes, so only its owners may use it
    unbooked,  // a booking leaves it to live traffic
    quiet,     // it is booked for another node
    repair,    // it is booked for this one
};

enum class Urgency : std::uint8_t {
    none,
    spare,       // only if the chance would go unused
    background,  // refill and receipts: they should leave live traffic its share
    pressing,    // the order, here or at a neighbour, waits for it
};

}  // namespace emberline
