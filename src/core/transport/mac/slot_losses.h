#pragma once

#include <array>

#include "core/wire/frame_cipher.h"
#include "core/wire/hello.h"

namespace emberline {

// What arrives here in each slot of the cycle. Lists of links show only senders that can be read, so this is
// the only sign of one that spoils a slot from further off.
class SlotLosses {
public:
    // A frame came in `slot` from the owner of `owned`, who has sent `missed` others since slot `last`.
    void hear(SlotSet owned, Slot last, Slot slot, unsigned missed, SlotSet explained);
    void fade(Duration passed);
    // The slots in which next to nothing arrives.
    [[nodiscard]] SlotSet spoilt() const { return spoilt_; }

private:
    std::array<float, cycle_slots> arrived_{};
    std::array<float, cycle_slots> missed_{};
    SlotSet spoilt_ = 0;
};

}  // namespace emberline
