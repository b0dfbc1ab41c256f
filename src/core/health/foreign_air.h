#pragma once

#include "core/transport/transport.h"

namespace emberline {

// Judges the frames that a node cannot read. Anyone can send one, so no alarm rests on few of them, and none
// outlasts its cause.
class ForeignAir {
public:
    explicit ForeignAir(Instant now) : sampled_(now) {}

    // Call it about once a second.
    void watch(Instant now, const Transport& transport);
    // Another network takes enough of the channel to slow this mesh.
    [[nodiscard]] bool is_busy(Instant now) const { return now < busy_until_; }
    // Frames under another key or format keep coming, however few.
    [[nodiscard]] bool is_present(Instant now) const { return now < present_until_; }
    // A node with this mesh's key speaks another wire format.
    [[nodiscard]] bool has_other_format(Instant now) const { return now < other_format_until_; }

private:
    Instant sampled_;
    TransportStatus last_;
    Instant foreign_at_ = Instant::min();
    Instant busy_until_ = Instant::min();
    Instant present_until_ = Instant::min();
    Instant other_format_until_ = Instant::min();
};

}  // namespace emberline
