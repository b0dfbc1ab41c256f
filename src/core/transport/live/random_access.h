#pragma once

#include "core/base/random.h"
#include "core/transport/live/coding_buffer.h"
#include "core/transport/mac/neighbours.h"

namespace emberline {

// Slots are chosen on a map that driving makes stale and that dense spots and weak links leave partial, so a
// node's own may all be jammed. While it is evidently not heard, it also calls in slots picked at random.
class RandomAccess {
public:
    explicit RandomAccess(Seed seed) : random_(seed) {}

    // A neighbour has shown that it knows this console's clock up to here.
    void hear_echo(Stamp clock) { echo_ = std::max(echo_, clock); }
    // Whether a message has long been waiting for a clock that no neighbour has echoed.
    [[nodiscard]] bool is_unechoed(Slot slot, const CodingBuffer& buffer) const;

    void hear_forwarder(Slot slot, Tally theirs, Tally mine);
    // The generation at which all the forwarders around have long stood still, although this node holds more.
    [[nodiscard]] std::optional<Generation> withheld(Slot slot) const;
    // Tallies mean nothing in another view.
    void reset() { forwarders_ = {}; }

    // Plans a call after `slot`, unless one is planned. It comes later the more `rivals` may be calling too.
    // Calls can jam what they ask for, so while they go on, ever more are assumed, up to `rivals_max`.
    void plan(Slot slot, std::size_t rivals, std::size_t rivals_max);
    [[nodiscard]] std::optional<Slot> next_slot() const { return next_; }
    // Whether a call was planned for `slot` or before. It no longer is.
    [[nodiscard]] bool take_due(Slot slot);
    // Some repeats give way to a hello, since a neighbour that has had none cannot open other frames.
    [[nodiscard]] bool take_hello_turn();

private:
    struct Forwarders {
        Tally holding;     // the best
        Slot content = 0;  // when that last rose, or was as good as this node's
        Slot heard = 0;
    };

    Random random_;
    Stamp echo_ = 0;
    Forwarders forwarders_;
    std::optional<Slot> next_;
    Slot planned_ = 0;      // the slot of the last call
    unsigned running_ = 0;  // calls, since the last long pause
    unsigned repeats_ = 0;
};

}  // namespace emberline
