#pragma once

#include "core/order/marks.h"

namespace emberline {

// How long the oldest parcel waits for others to share its round. It follows from the frontiers alone,
// which are the same everywhere, so all consoles start a round together.
class RoundWait {
public:
    void follow(Tally frontier);
    [[nodiscard]] Duration get() const;

private:
    Tally frontier_;
    float parcels_ = 0;  // both fade with age
    float seconds_ = 0;
};

}  // namespace emberline
