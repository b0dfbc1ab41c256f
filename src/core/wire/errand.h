// An errand goes hop by hop to one voter, where a live frame would spread everywhere.
#pragma once

#include <variant>

#include "core/order/marks.h"
#include "core/wire/recipe.h"

namespace emberline {

using SeatSet = std::uint16_t;

inline constexpr std::size_t takers_max = 3;
// How far an errand has still to go, in quarter frames. It falls at every hop, so no errand can circle.
using Level = std::uint8_t;
inline constexpr Level level_max = 255;

// Errands are short, so three fit a slot. An errand's serial sets its part of the slot and the length of its
// frames, so that a sender can tell the next hop's frame from other errands' by the carrier alone.
inline constexpr unsigned errand_parts = 3;
inline constexpr unsigned errand_shapes = errand_parts * 4;

// Tells errands apart along one leg of their way.
struct ErrandId {
    std::uint16_t serial = 0;
    Seat target = 0;
    auto operator<=>(const ErrandId&) const = default;
};

// From a console to the hub.
struct ClockErrand {
    Lane lane = 0;
    Mark mark;
};

// From voter to voter, until a majority have it.
struct VoteErrand {
    Tally tally;
    SeatSet holders = 0;  // these hold through the tally
    Stamp all_hold = 0;   // and every voter through this
};

// To the hub, from a voter that the votes do not need, so that it is known to live.
struct HeldErrand {
    Seat seat = 0;
    Stamp held = 0;
};

using Errand = std::variant<ClockErrand, VoteErrand, HeldErrand>;

// The first taker who hears it carries it on. With no errand, the frame says that `id` has reached `level`.
struct ErrandFrame {
    ErrandId id;
    Level level = 0;
    std::array<NodeId, takers_max> takers{};
    std::optional<Errand> errand;
};

void write_errand(BitWriter& out, const Origin& origin, const ErrandFrame& frame);
[[nodiscard]] ErrandFrame read_errand(BitReader& in, const Origin& origin, const Lineup& lineup);

}  // namespace emberline
