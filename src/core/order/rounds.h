#pragma once

#include "core/order/common.h"
#include "core/order/timers.h"

namespace emberline::ordering {

// A frozen voter's part in one view's ballots, apart from its answers: which ballot to promise, and what to
// propose when it leads.
class Rounds {
public:
    Rounds(const Common& common, Seat seat, Memory memory) : common_(common), seat_(seat), memory_(memory) {}

    // At least `promised`.
    [[nodiscard]] Ballot choose_ballot(Timers& timers, Ballot promised, Duration crossing);
    void lead(Timers& timers, Ballot ballot, LaneSet laggards, Duration crossing);

private:
    [[nodiscard]] Ballot first_ballot(Instant now) const;
    [[nodiscard]] Ballot ballot_after(std::uint64_t round) const;
    [[nodiscard]] bool is_in_round(Seat seat, std::uint64_t round) const;
    [[nodiscard]] bool has_failed(Timers& timers, Ballot ballot, Duration crossing);
    [[nodiscard]] std::optional<Decision> choose_decision(Ballot ballot, LaneSet laggards) const;

    const Common& common_;
    Seat seat_;
    Memory memory_;
    Ballot timed_;
    Spell majority_in_round_;
    Spell quorum_;
    bool saw_majority_ = false;
    int rounds_failed_ = 0;
    Ballot proposed_;
};

}  // namespace emberline::ordering
