#include "core/transport/mac/slot_losses.h"

#include <cmath>

#include "core/base/trial.h"

namespace emberline {

void SlotLosses::hear(SlotSet owned, Slot last, Slot slot, unsigned missed, SlotSet explained) {
    arrived_[slot % cycle_slots] += 1;
    SlotSet between = owned;
    if (const Slot gap = slot - last - 1; gap < cycle_slots) {
        between &= std::rotl(only_slot(std::max<Slot>(gap, 0)) - 1, static_cast<int>((last + 1) % cycle_slots));
    }
    for (SlotSet left = missed > 0 ? between & ~explained : 0; left != 0; left &= left - 1) {
        missed_[std::countr_zero(left)] += static_cast<float>(missed) / static_cast<float>(std::popcount(between));
    }
}

void SlotLosses::fade(Duration passed) {
    const float kept = std::exp(-std::chrono::duration<float>(passed).count() / KNOB(JMEM, 60));
    for (int slot = 0; slot < cycle_slots; ++slot) {
        const float cap = std::min(1.F, KNOB(JCAP, 20) / (arrived_[slot] + missed_[slot] + 1));
        arrived_[slot] *= kept * cap;
        missed_[slot] *= kept * cap;
        const float slack = has_slot(spoilt_, slot) ? 2 : 1;
        const bool is_spoilt = slack * missed_[slot] > KNOB(JMIN, 6) / slack + KNOB(JRATIO, 4) * arrived_[slot];
        spoilt_ = is_spoilt ? spoilt_ | only_slot(slot) : spoilt_ & ~only_slot(slot);
    }
}

}  // namespace emberline
