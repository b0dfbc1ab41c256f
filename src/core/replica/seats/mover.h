#pragma once

#include "core/base/random.h"
#include "core/replica/timeline/common.h"
#include "core/replica/view/timers.h"

namespace emberline::ordering {

// Improves where the voters stand. A voter that is too near another, or was only drawn by lot as a founder,
// says where it is. A relay that would clearly do better offers its own place, and the sooner the better it
// is.
class Mover {
public:
    Mover(const Common& common, const NodeConfig& config, Seed seed)
        : common_(common), config_(config), random_(seed) {}

    // Call it before the notices of the view that has ended are retired.
    void start_view(Instant now, const View& view);
    void step(Timers& timers);

private:
    [[nodiscard]] bool is_calm(Timers& timers, Duration time);
    void give_way(Timers& timers, const Hops& place, VoterIndex voter_index);
    void move_in(Timers& timers, const Hops& place);
    void offer(const Hops& place);

    const Common& common_;
    const NodeConfig& config_;
    Random random_;
    int rounds_ = 0;  // seen in this boot; a lost voter's replacement allows the last ones again
    std::optional<Instant> voters_since_;
    std::optional<Instant> round_since_;  // when this node first heard an offer in this view
    LogIndex entries_ = 0;
    ConditionTimer quiet_;
    ConditionTimer useful_;
    Duration lot_{};
};

}  // namespace emberline::ordering
