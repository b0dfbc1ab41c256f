#pragma once

#include "core/transport/collect/collection_plan.h"
#include "core/transport/live/rate_estimator.h"

namespace emberline {

// Whether the load calls for collections. Each node measures it a little differently, and commands stall if
// relays count on a hub that has stopped. So at a middling load a node does as the hub's flashes show.
class CollectionUse {
public:
    explicit CollectionUse(const RateEstimator& rate) : rate_(rate) {}

    // `suits`: the field and its links allow them at all.
    void judge(Instant now, Slot slot, bool suits, std::uint64_t backlog);
    void hear_outcome(Slot slot, Slot wait);

    // This node need not hurry watermarks.
    [[nodiscard]] bool is_trusted() const { return is_trusted_; }
    // Consoles and the hub begin before the relays trust them, and go on for a little after.
    [[nodiscard]] bool is_running(Slot slot) const { return slot < runs_until_; }
    // Unicasts would only get in the way of the fragments.
    [[nodiscard]] bool is_crowded_out(Slot slot) const { return is_busy_ && !is_running(slot); }

private:
    const RateEstimator& rate_;
    bool is_trusted_ = false;
    bool is_busy_ = false;
    Slot wait_ = 0;
    Slot expects_until_ = 0;  // another outcome
    Slot runs_until_ = 0;
};

}  // namespace emberline
