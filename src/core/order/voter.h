#pragma once

#include "core/order/lag_watch.h"
#include "core/order/rounds.h"

namespace emberline::ordering {

// A node's seat in one view. It confirms what it holds until it freezes, and then answers ballots.
// Whatever it says is on its disk first.
class Voter {
public:
    // `vote` is what this node saved in this view before it restarted, if anything.
    Voter(const Common& common, LagWatch& lag, Seat seat, Memory memory, Vote vote);

    void step(Timers& timers);
    [[nodiscard]] bool has_finished_write() const {
        return unsaid_ && common_.records.is_durable(unsaid_->write);
    }

    [[nodiscard]] int rounds_failed() const { return rounds_.failed(); }

private:
    enum class Answer : std::uint8_t { held, promise, acceptance };
    struct Unsaid {
        Answer answer;
        WriteId write;
    };

    [[nodiscard]] bool is_blocked(Timers& timers);
    [[nodiscard]] bool should_freeze(Timers& timers, LaneSet overdue);
    void answer_call();
    void confirm();
    void promise(Timers& timers);
    void accept();
    void save(Answer answer, Tally held);
    void say(Answer answer);

    const Common& common_;
    LagWatch& lag_;
    Seat seat_;
    Memory memory_;
    Vote vote_;
    Rounds rounds_;
    bool frozen_;
    std::optional<Unsaid> unsaid_;  // one at a time, so `vote_` is just what the write holds
    Ballot promise_said_;
    Ballot acceptance_said_;
    Spell restarted_;
    Spell change_due_;
    Spell lane_contested_;
    Spell blocked_;
    std::uint64_t frontier_parcels_ = 0;  // at the last step
};

}  // namespace emberline::ordering
