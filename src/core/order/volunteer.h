#pragma once

#include "core/base/random.h"
#include "core/order/common.h"
#include "core/order/timers.h"

namespace emberline::ordering {

// Offers this node for an open voter index or, while no commands flow, for the voter index of a remote
// founder. The chance of speaking keeps doubling until enough offers have been heard, so a mesh of any size
// sends only a few, and well-placed nodes start sooner.
class Volunteer {
public:
    Volunteer(const Common& common, const NodeConfig& config, Seed seed)
        : common_(common), config_(config), random_(seed) {}

    void start_view(Instant now);
    void step(Timers& timers);

private:
    struct Turn {
        bool is_move = false;
        LogIndex entries = 0;  // when it was drawn
        Instant at;
    };

    [[nodiscard]] std::uint64_t drawback() const;  // in doublings
    [[nodiscard]] Turn draw_turn(Instant now, bool is_move);

    const Common& common_;
    const NodeConfig& config_;
    Random random_;
    std::optional<Turn> turn_;
    VoterSet movable_ = 0;
    int move_rounds_ = 0;  // seen in this boot
    Instant moves_from_;
};

}  // namespace emberline::ordering
