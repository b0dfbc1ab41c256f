// Where voters should sit: near enough to one another to confirm quickly and cheaply, which draws them to
// the middle of the field, and far enough apart that one fire or cut takes only a few.
#pragma once

#include "core/order/board.h"
#include "core/order/order_feed.h"

namespace emberline::ordering {

// How poorly this node is placed beside the voters that are not `leaving`; 0 is best.
[[nodiscard]] std::uint64_t placement_drawback(const Siting& siting, SeatSet leaving);
// The offered moves that can be made together, the best first.
[[nodiscard]] std::vector<std::pair<Member, Move>> chosen_moves(const Board& board);
// The moves that would clearly bring the voters closer if this node made them, beside those offered already.
[[nodiscard]] std::vector<Move> useful_moves(const Siting& siting, const Board& board, SeatSet movable);

}  // namespace emberline::ordering
