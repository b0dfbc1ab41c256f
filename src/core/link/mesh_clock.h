#pragma once

#include <algorithm>

#include "core/port/radio.h"
#include "core/wire/frame_cipher.h"

namespace emberline {

// Mesh time: a grid of slots, one full frame and a turnaround long. Every node follows the clock that is
// furthest ahead, so there is no master to lose, and time never goes back.
class MeshClock {
public:
    MeshClock(Instant now, Slot first, Duration timestamp_error)
        : origin_(now - first * stamp_tick), timestamp_error_(timestamp_error) {}

    [[nodiscard]] Slot slot_at(Instant time) const { return (time - origin_) / stamp_tick; }
    [[nodiscard]] Instant start_of(Slot slot) const { return origin_ + slot * stamp_tick; }

    // A neighbour began `slot` at `started`. Stopping short by the timestamp's error keeps that error from
    // pushing the mesh's time on for ever.
    void follow(Slot slot, Instant started) {
        origin_ = std::min(origin_, started + timestamp_error_ - slot * stamp_tick);
    }

    void skip(Slot slots) { origin_ -= slots * stamp_tick; }

private:
    Instant origin_;
    Duration timestamp_error_;
};

static_assert(stamp_tick > air_time(frame_bytes_max) + radio_turnaround);

}  // namespace emberline
