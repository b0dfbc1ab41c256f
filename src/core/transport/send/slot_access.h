#pragma once

#include "core/transport/mac/link_layer.h"
#include "core/transport/mac/presence.h"
#include "core/transport/send/sender.h"

namespace emberline {

class Live;

// The TDMA rules that say whose each slot is: owners' schedules, and the reservations that override them.
class SlotAccess {
public:
    SlotAccess(const TransportContext& context, const LinkLayer& link, const Presence& presence, Live& live,
               Seed seed);

    // The first slot from `first` on that may be this node's own.
    [[nodiscard]] Slot next_own(Instant now, Slot first) const;
    [[nodiscard]] Access access(Instant now, Slot slot);
    // Those that it leaves to claimants, and to a door's outsiders.
    [[nodiscard]] SlotSet closed() const;

private:
    [[nodiscard]] Access claimants_access(Slot slot);
    [[nodiscard]] bool is_hushed(Slot slot) const;
    [[nodiscard]] bool is_hushed_for_me(Slot slot) const;
    [[nodiscard]] bool pools() const;
    [[nodiscard]] bool is_pooled(Slot slot) const;

    const OrderFeed& order_;
    const Neighbours& neighbours_;
    const Coexistence& coexistence_;
    const Presence& presence_;
    Live& live_;
    bool console_;
    Random random_;
};

}  // namespace emberline
