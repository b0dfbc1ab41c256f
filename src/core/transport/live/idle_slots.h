#pragma once

#include "core/base/random.h"
#include "core/transport/mac/neighbours.h"

namespace emberline {

// Owned slots follow the field as it was, and take minutes to change. So a node whose neighbour falls behind
// it also sends in the slots that are idle at that neighbour. The air so goes wherever a queue forms, as at
// the neck that a fire leaves, and is given back as soon as the queue has gone.
class IdleSlots {
public:
    IdleSlots(const Neighbours& neighbours, Seed seed) : neighbours_(neighbours), random_(seed) {}

    // `arrears` are as in Beliefs::arrears().
    void hear_report(Instant now, NeighbourIndex neighbour, float arrears);
    void forget(NeighbourIndex neighbour) { reports_[neighbour] = {}; }

    [[nodiscard]] bool has_laggard(Instant now) const { return now < laggard_until_; }
    // Those that it may take.
    [[nodiscard]] SlotSet candidates(Instant now) const;
    [[nodiscard]] bool takes(Instant now, Slot slot);

private:
    struct Reported {
        float arrears = 0;
        Instant until = Instant::min();
    };

    [[nodiscard]] bool is_laggard(Instant now, NeighbourIndex neighbour) const;
    [[nodiscard]] bool wins_lot(Instant now, NeighbourIndex listener, Slot slot) const;

    const Neighbours& neighbours_;
    Random random_;
    PerNeighbour<Reported> reports_{};
    Instant laggard_until_ = Instant::min();
};

}  // namespace emberline
