// What nodes say in notices about the next view, beside the words of a ballot.
#pragma once

#include "core/replica/view/view.h"

namespace emberline::ordering {

// "This boot of this console is live, and wants a source index." A live boot outbids any other.
struct Request {
    std::uint64_t bid = 0;
    BootId boot{};
    bool can_wait = false;  // it has just restarted, and has nothing to send
    bool is_new = false;    // it has just started with an empty disk, so it knows of no strikes
    bool is_withdrawn = false;
    bool is_put_off = false;  // by this node, which has heard of many such boots
};

// "My source has no messages in this view but these." A restarted console speaks for its last boot.
struct Testimony {
    Watermark last;
    bool is_running = false;  // the source itself says so, and wants a source index in the next view too
};

// "This source has answered no challenge since then." Its console denies that, if it can.
struct Absence {
    Stamp since = 0;
    unsigned distance = 0;  // of the witness from the console, in frames; 0 for a neighbour
    bool is_denied = false;
};

// "These voters seem lost." Each answers if it is not, and other nodes volunteer.
struct Call {
    std::uint64_t number = 0;
    VoterSet voter_indexes = 0;
};

// From one node to each voter.
using Hops = std::array<std::uint8_t, voters_max>;

// An answer to a call, or a move. Call 0 stands while a view has empty voter indexes.
struct Offer {
    // The drawback of a voter that can never confirm, and so resigns. No volunteer's is as great.
    static constexpr std::uint64_t resignation = 1U << 20U;

    std::uint64_t call = 0;
    BootId boot{};
    std::uint64_t drawback = 0;  // the least is preferred
    std::optional<Hops> place;   // a voter would give way to a better one, and any other node would move in
    Stamp made_at = 0;           // in mesh time, roughly
};

// A promise outlives its boot, so a voter that waits in a ballot says this often that it still runs.
inline constexpr Duration life_sign_gap = std::chrono::seconds{20};
// One may be lost, and the next one late.
inline constexpr Duration life_sign_awaited = 5 * life_sign_gap / 2;

}  // namespace emberline::ordering
