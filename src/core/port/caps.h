// The caps on what a node keeps while the order or its disk stands still, or a crowd asks at once.
// docs/maintainers/limits.md lists them all.
#pragma once

#include "core/base/types.h"

namespace emberline {

// Every mesh runs with these values. The fault search shrinks them, so that its short runs reach them.
struct Caps {
    // A source stamps no more while this many of its fragments are unaccepted: eight seconds of the peak
    // rate.
    std::size_t unaccepted_fragments = 256;
    // Nor does it stamp a command this long (18 s) after the oldest message that it knows to be waiting.
    // A wide field adds two crossings.
    Stamp waiting_span = 2048;
    // A node with more of one source's messages has fallen behind, and needs a checkpoint.
    std::size_t pooled_messages = 4 * unaccepted_fragments;
    // Watermarks and tallies that a node cannot match yet: two seconds of the peak rate.
    std::size_t open_claims = 64;
    // A failing disk leaves entries in memory. Past this many the log takes a gap, and refills it later.
    // It exceeds all that can become stable at once, or no node would keep the last of those.
    std::size_t unsaved_entries = 2 * consoles_max * unaccepted_fragments;
    // The reads that one turn spends on a late command's rivals. Only a host whose turns take time sets it.
    std::size_t judging_work = ~std::size_t{0};

    // Repair's tables. What a full one forgets is asked for again.
    std::size_t refill_clients = 24;
    std::size_t refill_fellows = 32;  // neighbours that lack the same entries
    std::size_t checkpoint_transfers = 4;
    std::size_t disputes = 32;       // ways in which neighbours' notices differ from ours
    std::size_t stray_notices = 64;  // heard of, and not in the gossip store
};

}  // namespace emberline
