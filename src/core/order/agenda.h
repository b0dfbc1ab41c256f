// What the next view should change, as the notices show it.
#pragma once

#include "core/order/board.h"

namespace emberline::ordering {

// The called voters that have given no sign of life.
[[nodiscard]] SeatSet silent_seats(const Board& board);
// The silent and empty seats for which nobody has volunteered yet.
[[nodiscard]] bool wants_volunteers(const Board& board);
// The lanes whose console has asked for a lane in another boot, and has not been outbid.
[[nodiscard]] LaneSet contested_lanes(const Board& board);

// Drops `dropped`, admits the consoles that ask and then have no lane, and renews the voters.
[[nodiscard]] Change next_change(const Board& board, LaneSet dropped);
// There is something that a plan could do. A frozen voter is reason enough, since a new view thaws it.
[[nodiscard]] bool is_change_due(const Board& board);

}  // namespace emberline::ordering
