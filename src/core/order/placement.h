// Where voters should sit: near enough to one another to confirm quickly and cheaply, which draws them to
// the middle of the field, and far enough apart that one fire or cut takes only a few.
#pragma once

#include "core/order/order_feed.h"
#include "core/order/view_change_state.h"

namespace emberline::ordering {

// How poorly this node is placed beside the voters that are not `leaving`; 0 is best.
[[nodiscard]] std::uint64_t placement_drawback(const Siting& siting, VoterSet leaving);
// The offered moves that can be made together, the best first.
[[nodiscard]] std::vector<std::pair<Member, Move>> chosen_moves(const ViewChangeState& view_change);
// The moves that would clearly bring the voters closer if this node made them, beside those offered already.
[[nodiscard]] std::vector<Move> useful_moves(const Siting& siting, const ViewChangeState& view_change,
                                             VoterSet movable);

}  // namespace emberline::ordering
