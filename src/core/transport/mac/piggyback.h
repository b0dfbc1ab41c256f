#pragma once

#include "core/transport/mac/link_layer.h"

namespace emberline {

// A few bits that go with each data frame that has room for a report.
class Piggyback {
public:
    static constexpr std::size_t items_in_a_frame_max = 2;

    virtual ~Piggyback() = default;

    virtual void write(Slot slot, std::size_t items_max, BitWriter& out) const = 0;
    // What it last wrote has left.
    virtual void on_ridden(Slot slot, std::size_t items_max) = 0;
    virtual void hear(Incoming& frame) = 0;
};

}  // namespace emberline
