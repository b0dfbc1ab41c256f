#pragma once

#include <vector>

#include "core/coding/decoder.h"
#include "core/transport/live/baton.h"

namespace emberline {

// In a wide field each new fragment runs ahead of its flood, uncoded, with a baton of its own. The flood then
// only mends what the runner has missed. Where a baton is lost or the ground forks, the flood goes on, and
// the first node that it brings clear of the others starts another.
class Runners {
public:
    explicit Runners(const Neighbours& neighbours) : neighbours_(neighbours) {}

    // This node has just solved that fragment, with a frame of `sender`.
    void note_solved(Slot slot, NodeId sender, Column column);
    // A frame with that fragment alone.
    void hear(Slot slot, NodeId sender, Column column, const Callees& callees);
    // A lost data frame.
    void sense(Slot slot);

    [[nodiscard]] std::optional<Slot> due(Slot first) const;
    [[nodiscard]] bool is_called(Slot slot) const;
    // Whether that slot must be left to a baton's callees.
    [[nodiscard]] bool is_passing(Slot slot) const { return slot < quiet_from_; }
    [[nodiscard]] bool has_passed(Slot slot) const;

    struct Run {
        Column column = 0;
        Callees callees;
    };
    // This node sends a data frame now. That takes the runner that is due, or else may start one.
    [[nodiscard]] std::optional<Run> take(Slot slot, bool may_call, Random& random);

private:
    struct Runner {
        Column column = 0;
        Baton baton;
        Slot came = long_ago;
        NodeId bringer{};
        bool is_news = false;    // so this node may call on others
        bool has_baton = false;  // here, or nearby
    };
    [[nodiscard]] Runner& runner_of(Column column);
    [[nodiscard]] Run pass(Runner& runner, Slot slot, const Baton::Hops& hops, Random& random);

    const Neighbours& neighbours_;
    std::vector<Runner> runners_;  // the newest last
    Slot quiet_from_ = long_ago;
    Slot passed_at_ = long_ago;
};

}  // namespace emberline
