#pragma once

#include <boost/container/flat_set.hpp>

#include "core/base/random.h"
#include "core/transport/mac/neighbours.h"
#include "core/wire/callees.h"

namespace emberline {

inline constexpr Slot long_ago = std::numeric_limits<Slot>::min() / 2;

// One node's part in carrying one thing along a band, at about a hop a slot, whoever owns the slots. A frame
// calls on a few neighbours that hear each other. They take their turns right after it, each unless it has
// sensed a better one, and that frame also tells the caller that the baton has gone on. Silence brings a
// repeat.
class Baton {
public:
    using Hops = boost::container::static_vector<NodeId, callees_max>;

    // Frames that leave room for a late start can have several turns in one slot.
    Baton(const Neighbours& neighbours, int turns_in_a_slot)
        : neighbours_(&neighbours), turns_in_a_slot_(turns_in_a_slot) {}

    // A frame of the same thing.
    void hear(Slot slot, NodeId sender, const Callees& callees);
    // A lost frame that may have been one.
    void sense(Slot slot);
    // This node takes it up unasked, to send from `slot` on.
    void hold(Slot slot) { state_ = {.phase = Phase::holding, .due = slot}; }
    void drop() { state_.phase = Phase::idle; }

    // Unless it is called, it waits until the air is free from `quiet_from` on.
    [[nodiscard]] std::optional<Slot> due(Slot first, Slot quiet_from) const;
    [[nodiscard]] bool is_called() const { return state_.phase == Phase::called; }
    [[nodiscard]] bool is_idle() const { return state_.phase == Phase::idle; }
    // Whether a callee has answered since the last call of this.
    [[nodiscard]] bool take_answer() { return std::exchange(is_answered_, false); }
    [[nodiscard]] int tries() const { return state_.tries; }
    // Its turn within the slot. Unless it is called that is a random one, so that of two which start at once,
    // one senses the other.
    [[nodiscard]] int turn(Random& random) const {
        return is_called() ? state_.rank % turns_in_a_slot_
                           : static_cast<int>(random.below(turns_in_a_slot_));
    }
    // The last slot in which those that a frame calls on may answer.
    [[nodiscard]] Slot last_turn(Slot slot, std::size_t callees) const;

    // The neighbours that lead to most nodes which no frame has reached yet, if those are `gain_min` at
    // least. `barred` has a bit for each neighbour to leave out.
    [[nodiscard]] Hops onwards(int gain_min, std::uint64_t barred = 0) const;
    // This node sends now. With no hops, the baton ends here.
    [[nodiscard]] Callees pass(Slot slot, const Hops& hops, Random& random);
    void on_send_skipped();

private:
    enum class Phase : std::uint8_t { idle, called, holding, passed };
    struct State {
        Phase phase = Phase::idle;
        Slot due = long_ago;
        Slot since = long_ago;  // it was called, or has passed
        int rank = 0;
        int tries = 0;
        Hops hops;
    };

    void cover(NodeId sender);
    void note_answer();

    const Neighbours* neighbours_;
    int turns_in_a_slot_;
    State state_;
    State before_send_;
    bool is_answered_ = false;
    boost::container::flat_set<NodeId> covered_;  // within reach of a frame that has carried it
};

}  // namespace emberline
