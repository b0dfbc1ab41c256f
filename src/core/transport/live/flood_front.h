#pragma once

#include <bitset>

#include "core/transport/mac/neighbours.h"

namespace emberline {

// What a node senses of the newest flood as it passes in the forwarders' lanes. A lost frame still leaves a
// carrier, and its lane tells whose it was. So silence ahead shows within one turn of the lanes that the
// flood is about to die here.
class FloodFront {
public:
    explicit FloodFront(const Neighbours& neighbours) : neighbours_(neighbours) {}

    // This node has a new row, from a neighbour or of its own.
    void note_row(Slot slot);
    // Data frames: this node's, a neighbour's, and one that was only sensed.
    void note_sent(Slot slot);
    void note_heard(Slot slot, NeighbourIndex sender);
    void note_lost(Slot slot);

    [[nodiscard]] bool is_passing(Slot slot) const;
    // Whether no data frame has gone out here for a turn of the lanes, so that no forwarder has one to send.
    [[nodiscard]] bool is_quiet(Slot slot) const;
    // Whether this node has sent the row, and may yet have to repeat it.
    [[nodiscard]] bool awaits_echo(Slot slot) const;
    [[nodiscard]] bool is_dying(Slot slot) const;
    // The forwarders whose frames of this flood were lost here, since the last call.
    [[nodiscard]] std::bitset<neighbours_max> take_sensed();

private:
    static constexpr Slot never = std::numeric_limits<Slot>::min() / 2;

    struct Forwarder {
        Slot spoke = never;   // perhaps, if it shares its lane
        Slot sensed = never;  // surely
    };

    void note_carrier(Slot slot);
    [[nodiscard]] bool has_spoken(NeighbourIndex neighbour) const;
    [[nodiscard]] bool lies_ahead(NeighbourIndex neighbour) const;

    const Neighbours& neighbours_;
    PerNeighbour<Forwarder> forwarders_{};
    std::array<Slot, 2> carriers_{never, never};  // the last two, newest first
    Slot row_ = never;
    Slot sent_ = never;
    int sends_ = 0;  // since the row came
};

}  // namespace emberline
