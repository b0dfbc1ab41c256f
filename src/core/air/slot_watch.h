#pragma once

#include "core/air/neighbours.h"

namespace emberline {

// Finds the slots that senders too far away to be known have spoilt for this node. Only heavy load shows
// them, because only then does an owner use every slot.
class SlotWatch {
public:
    explicit SlotWatch(Instant now) { quiet_since_.fill(now); }

    void hear_frame(Instant now, Slot slot) { quiet_since_[slot % cycle_slots] = now; }
    // These slots have new owners, or the load is light: silence until now says nothing.
    void excuse(Instant now, SlotSet slots);
    [[nodiscard]] SlotSet jammed(Instant now, const Neighbours& neighbours) const;

private:
    std::array<Instant, cycle_slots> quiet_since_;
};

}  // namespace emberline
