// A dense spot has no slot to spare, so it would drown every outsider, which cannot sense it. A node in it
// that hears an outsider is a door. All around a door leave a few slots free for the way in, and the door's
// own for the way out.
#pragma once

#include "core/transport/mac/neighbours.h"

namespace emberline {

[[nodiscard]] bool is_door(const Neighbours& neighbours);
// Whether this node is a door, or stands in the dense spot with one.
[[nodiscard]] bool is_beside_a_door(const Neighbours& neighbours);
// The slots of the doors that forward. One that does so itself gives way only to lower ids.
[[nodiscard]] SlotSet slots_of_doors(const Neighbours& neighbours, const Hello& own);

}  // namespace emberline
