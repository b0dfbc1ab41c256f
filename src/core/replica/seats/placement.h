// Where voters should sit: near enough to one another to confirm quickly and cheaply, which draws them to
// the middle of the field, and far enough apart that one fire or cut takes only a few.
#pragma once

#include "core/replica/order_feed.h"
#include "core/replica/view/view_change_state.h"

namespace emberline::ordering {

// How poorly this node is placed beside the voters that are not `leaving`; 0 is best.
[[nodiscard]] std::uint64_t placement_drawback(const Siting& siting, VoterSet leaving);
// This node's hops to every voter, if it knows them all and there are nine.
[[nodiscard]] std::optional<Hops> place_of(const Siting& siting);
// Whether the field is wide enough for a move to make any difference.
[[nodiscard]] bool has_room_to_move(const Hops& place);
// Whether any move that is allowed would put that voter further from its fellows, as after the first wave of
// a drop.
[[nodiscard]] bool is_cramped(const Hops& place, VoterIndex voter_index);
// By how much that voter's nearest fellow is too near.
[[nodiscard]] int hops_too_near(const Hops& place, VoterIndex voter_index);

struct Moves {
    std::vector<Seating> seated;
    int gain = 0;  // in eighths of a hop
};

// The best moves that can be made together, of the places on offer and `candidate`.
[[nodiscard]] Moves choose_moves(const ViewChangeState& view_change,
                                 const std::optional<Hops>& candidate = {});
// How much better the moves would be if a node at this place offered; 0 unless clearly.
[[nodiscard]] int gain_of_offering(const ViewChangeState& view_change, const Hops& place);

}  // namespace emberline::ordering
