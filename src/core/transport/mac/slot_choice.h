#pragma once

#include "core/base/random.h"
#include "core/transport/mac/neighbours.h"

namespace emberline {

struct SlotWishes {
    int count_min = 1;
    int count_max = cycle_slots;  // unless count_min is more
    SlotSet barred = 0;
    SlotSet fixed = 0;  // its own whatever it chooses
    float haste = 0;    // how much short waits between its own slots matter to this node
    float inertia = 0;  // the gain, in units of the usual hardship here, that a change must bring
    float daring = 0;   // how much worse a step of the search may make things, in the same units
    SlotSet planned = 0;
    float loyalty = 0;  // the price of each slot that differs from the plan, in usual hardships
};

// One turn of the slot game: this node takes, drops or moves a few slots so that the worst-off listeners
// around it get more slots in which exactly one neighbour sends. Protecting listeners, rather than keeping
// senders two hops apart, leaves far fewer slots unused.
[[nodiscard]] SlotSet choose_slots(const Neighbours& neighbours, const Hello& own, SlotWishes wishes,
                                   Random& random);

// At random. There must be one.
[[nodiscard]] SlotSet one_of(SlotSet slots, Random& random);

}  // namespace emberline
