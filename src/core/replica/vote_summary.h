// The voters' durable acks for one tally, in a few bytes. Safety rests on these being true, so a transport
// only carries what is packed here, and hands it back to be unpacked.
#pragma once

#include "core/replica/order_feed.h"

namespace emberline {

struct VoteSummary {
    Tally tally;
    std::uint16_t holders = 0;  // a bit for each voter that holds through the tally
    Stamp all_hold = 0;         // every voter holds through this
    bool is_committed = false;  // a majority do, though this node may not know which

    [[nodiscard]] bool is_held_by(VoterIndex voter) const { return (holders >> voter & 1U) != 0; }
    bool operator==(const VoteSummary&) const = default;
};

// What `order` proves of the votes on a tally of this view. It claims nothing more.
[[nodiscard]] VoteSummary pack_votes(const OrderFeed& order, Tally tally);
// The summary must have been packed in the view that `order` is in.
void unpack_votes(const VoteSummary& votes, OrderFeed& order);

}  // namespace emberline
