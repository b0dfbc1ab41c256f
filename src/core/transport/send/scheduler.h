#pragma once

#include <vector>

#include "core/transport/send/sender.h"

namespace emberline {

// Gives each slot to the sender with the best offer, and starves none that has stated its patience.
class Scheduler {
public:
    // Of equal offers, the earlier sender's wins.
    Scheduler(std::initializer_list<Sender*> senders);

    // The first slot in which any sender may have something: `owned`, or one to borrow from `first` on.
    [[nodiscard]] Slot next_slot(Instant now, Slot first, Slot owned) const;
    [[nodiscard]] std::optional<Send> use(const Turn& turn);
    void on_send_skipped(Instant now);

private:
    struct Entry {
        Sender* sender = nullptr;
        bool has_bid = false;  // for the latest slot
        int losses = 0;        // of own slots that were not booked, since it last won one
    };

    std::vector<Entry> entries_;
    Sender* last_ = nullptr;
};

}  // namespace emberline
