#include "core/air/slot_watch.h"

#include "core/air/signal.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

// Some seven cycles, which loss alone seldom explains.
constexpr Duration jammed_silence = 2s;
// Nothing is expected of a weaker link anyway.
constexpr float promising_chance = 0.1F;

}  // namespace

void SlotWatch::excuse(Instant now, SlotSet slots) {
    for (; slots != 0; slots &= slots - 1) {
        quiet_since_[std::countr_zero(slots)] = now;
    }
}

SlotSet SlotWatch::jammed(Instant now, const Neighbours& neighbours) const {
    SlotSet silent = 0;
    for (int slot = 0; slot < cycle_slots; ++slot) {
        silent |= now - quiet_since_[slot] > jammed_silence ? SlotSet{1} << slot : 0;
    }
    SlotSet promised = 0;
    for (const Neighbour& neighbour : neighbours.table()) {
        if (neighbour.hello && chance_alone(neighbour.signal_db) > promising_chance) {
            promised |= neighbour.hello->duty.slots;
        }
    }
    return silent & promised;
}

}  // namespace emberline
