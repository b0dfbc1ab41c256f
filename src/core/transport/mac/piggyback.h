#pragma once

#include "core/transport/mac/link_layer.h"

namespace emberline {

// A few bits that go with each data frame that has room for a report.
class Piggyback {
public:
    virtual ~Piggyback() = default;

    virtual void write(Slot slot, BitWriter& out) const = 0;
    // What it last wrote has left.
    virtual void on_ridden(Slot slot) = 0;
    virtual void hear(Incoming& frame) = 0;
};

}  // namespace emberline
