#pragma once

#include <memory>

#include "core/replica/order/voter.h"

namespace emberline::ordering {

// A node's part in an order to go on that has its own ballot. If the order leaves it a vote, it casts that as
// a second voter, with a record of its own, so that a void order leaves no trace in the view's ballot. An
// order that replaces a standing one inherits the records, since some node may have moved by the first.
class GoOnRole {
public:
    GoOnRole(const Common& common, LagWatch& lag, const Silence& silence, const Saved& saved)
        : common_(common),
          lag_(lag),
          silence_(silence),
          vote_(saved.go_on_vote),
          proposal_(saved.go_on_proposal) {}

    void start_view();
    // Call it before any role acts. `seated` is this node's voter in the view's ballot, if it has one.
    void follow_order(Instant now, const Voter* seated);
    // For a node that has a seat in the view.
    void object_if_due(Timers& timers, Memory memory);
    // For a console.
    WriteId save(const Proposal& proposal);

    [[nodiscard]] Voter* voter() const { return voter_.get(); }

private:
    struct Heard {
        std::uint64_t times = 0;
        Instant last;
    };

    [[nodiscard]] Vote first_vote(const Voter* seated) const;
    [[nodiscard]] bool is_a_survivor_silent(Timers& timers);

    const Common& common_;
    LagWatch& lag_;
    const Silence& silence_;
    std::uint64_t serial_ = 0;
    Vote vote_;  // under earlier orders
    std::optional<GoOnProposal> proposal_;
    std::unique_ptr<Voter> voter_;
    std::array<Heard, founders_max> heard_{};
};

}  // namespace emberline::ordering
