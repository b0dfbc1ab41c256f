#pragma once

#include "core/replica/seats/roll_call.h"
#include "core/replica/voting/lag_watch.h"
#include "core/replica/voting/rounds.h"

namespace emberline::ordering {

// A node's voter index in one view. It confirms what it holds until it freezes, and then answers ballots.
// Whatever it says is on its disk first.
class Voter {
public:
    // `vote` is what this node saved in this view before it restarted, if anything.
    Voter(const Common& common, LagWatch& lag, VoterIndex voter_index, Memory memory, Vote vote);

    void step(Timers& timers, Stamp mesh_time);
    [[nodiscard]] bool has_finished_write() const {
        return unsaid_ && common_.records.is_durable(unsaid_->write);
    }

    [[nodiscard]] Memory memory() const { return memory_; }
    [[nodiscard]] const Vote& vote() const { return vote_; }
    [[nodiscard]] bool is_frozen() const { return frozen_; }
    [[nodiscard]] int rounds_failed() const { return rounds_.failed(); }

private:
    enum class Answer : std::uint8_t { held, promise, acceptance };
    struct Unsaid {
        Answer answer;
        WriteId write;
    };

    [[nodiscard]] bool makes_up_quorum() const;
    [[nodiscard]] bool may_answer_blank() const;
    [[nodiscard]] bool leaves_it_to_replacement(Timers& timers);
    [[nodiscard]] bool leaves_it_to_replaced(Timers& timers, Ballot ballot);
    [[nodiscard]] bool is_blocked(Timers& timers);
    [[nodiscard]] bool shares_accusation(Timers& timers) const;
    [[nodiscard]] bool should_freeze(Timers& timers, SourceSet overdue);
    void keep_watch(Timers& timers, Stamp mesh_time);
    void show_life(Timers& timers);
    void answer_call();
    void confirm();
    void promise(Timers& timers);
    void accept();
    void save(Answer answer, Tally held);
    void say(Answer answer);

    const Common& common_;
    LagWatch& lag_;
    VoterIndex voter_index_;
    Memory memory_;
    Vote vote_;
    Absences absences_;
    Rounds rounds_;
    RollCall roll_call_;
    bool frozen_;
    std::optional<Unsaid> unsaid_;  // one at a time, so `vote_` is just what the write holds
    Ballot promise_said_;
    Ballot acceptance_said_;
    std::optional<Instant> last_said_;  // of a ballot, or that it lives
    ConditionTimer restarted_;
    Instant next_beat_ = Instant::min();
    ConditionTimer change_due_;
    ConditionTimer source_index_contested_;
    ConditionTimer blocked_;
    ConditionTimer seat_claimed_;
    ConditionTimer round_unanswered_;
    std::uint64_t committed_messages_ = 0;  // at the last step
};

}  // namespace emberline::ordering
