#pragma once

#include <utility>

#include "core/replica/arrivals.h"
#include "core/replica/timeline/claims.h"
#include "core/replica/timeline/pool.h"
#include "core/replica/timeline/source_history.h"

namespace emberline::ordering {

// What every node does: it pools messages, works out how far it holds and how far is stable, and appends
// to the log up to there.
//
//     committed state's view      | newest view
//     ---commit point--------start--------holding / stable--------first plan---> stamps
//
// The commit point is in the newest view, except while messages before a decided cut are still on their way.
class Timeline {
public:
    struct FirstPlan {
        Stamp stamp = 0;
        NodeId console{};
        Change change;
    };

    Timeline(const Saved& saved, RecordKeeper& records, OrderLog& log, const Caps& caps);

    [[nodiscard]] const View& view() const { return next_ ? *next_ : committed_state_.view; }
    [[nodiscard]] bool has_reached_view() const { return !next_; }
    [[nodiscard]] const CommittedState& committed_state() const { return committed_state_; }
    [[nodiscard]] const Membership& membership() const { return membership_; }
    [[nodiscard]] const Watermarks& watermarks() const { return watermarks_; }
    [[nodiscard]] const Pool& pool() const { return pool_; }
    [[nodiscard]] const std::optional<FirstPlan>& first_plan() const { return plan_; }
    // This node has all of that source index's messages through here.
    [[nodiscard]] Stamp proven(std::size_t source_index) const;
    [[nodiscard]] Stamp newest_clock() const { return newest_clock_; }
    // Once every source's clock has passed this, every message known to exist can be held.
    [[nodiscard]] Stamp newest_work() const { return newest_work_; }
    [[nodiscard]] Stamp last_ordered() const { return last_ordered_; }
    [[nodiscard]] const OrderArrivals& arrivals() const { return arrivals_; }
    [[nodiscard]] std::uint64_t backlog() const { return backlog_; }
    [[nodiscard]] bool lacks_a_message() const;
    [[nodiscard]] std::optional<std::uint64_t> count_at(SourceIndex source_index, Stamp stamp) const;
    // The messages that this node has of that source index's source, up to a stamp that is not behind the
    // commit point.
    [[nodiscard]] std::uint64_t count_through(std::size_t source_index, Stamp stamp) const;
    [[nodiscard]] bool is_void(const Message& message) const;
    [[nodiscard]] bool has_forked() const { return forked_ || has_seen_other_history_; }

    void add_message(Message message, bool saved);
    void hear_watermark(SourceIndex source_index, Watermark watermark) {
        if (source_index < watermarks_.sources.size() &&
            watermark.clock >
                std::min(source_indexes_[source_index].proven, watermarks_.sources[source_index].clock)) {
            add_watermark(source_index, watermark);
        }
    }
    void hear_held(VoterIndex voter_index, Stamp held) {
        if (voter_index < watermarks_.held.size() && held > watermarks_.held[voter_index] &&
            held <= stamp_max) {
            watermarks_.held[voter_index] = held;
            news_ |= held_news;
        }
    }
    // Some node's commit point in this view. That node knew it to be stable, from votes or in this same way.
    void hear_commit_point(Tally theirs) {
        hear_tally(theirs);
        if (theirs.through > watermarks_.stable && theirs.through <= stamp_max) {
            watermarks_.stable = theirs.through;
            news_ |= held_news;
        }
    }
    void hear_tally(Tally tally) {
        if (tally.through > watermarks_.holding.through && tally.through <= stamp_max &&
            tallies_.add({tally.through, tally.messages}, claims_max_)) {
            news_ |= holding_news;
        }
    }
    [[nodiscard]] bool has_news() const { return news_ != 0; }
    void advance();

    void save_pool_through(Stamp stamp);
    // Whether this node has every message that the decision keeps. If not, they count as its backlog.
    [[nodiscard]] bool can_fill(const Decision& decision);
    // The log has a message that the decision would void.
    [[nodiscard]] bool has_ordered_past(const Decision& decision) const;
    void save_pool_for(const Decision& decision);
    // The decision that ends this view at `cut`, which is held and not behind the commit point.
    [[nodiscard]] Decision end_at(Stamp cut, Change change) const;
    // The decision that keeps of each source all that this node can prove complete, and drops them all.
    [[nodiscard]] Decision end_at_proofs(Change change) const;
    [[nodiscard]] bool is_plan_stable() const {
        return plan_ && watermarks_.commit_point.through >= plan_->stamp;
    }
    [[nodiscard]] Decision planned_end() const;
    // The dropped sources end at `least`, which it must hold. The others go on as far as it can prove them
    // all, so that the commands which have waited need no vote in the next view.
    [[nodiscard]] Decision end_past_dropped(Stamp least, Change change) const;
    // False if it cannot be applied, or not until the present view is reached.
    bool decide(const Decision& decision);
    // Ends the view without a ballot, as a new history does. The next has no source, and only that voter.
    // So many stamps up to its start are left unused.
    void end_alone(Member voter, Stamp room = 0);

    [[nodiscard]] Checkpoint checkpoint() const { return {committed_state_, log_.tip(), decision_}; }
    // Returns the pooled commands that are in the order, and that it leapt over.
    std::vector<SkippedMessage> adopt(const Checkpoint& checkpoint);
    // Forgets its history, of which the log has delivered nothing.
    void start_over(const View& founding_view);
    void discard_pool() { pool_.discard_through(stamp_max); }
    void set_yielding(bool yields) { yields_ = yields; }  // as in OrderFeed

private:
    struct SourceProof {
        Stamp proven = 0;
        Claims watermarks;
        SourceHistory history;
    };
    static constexpr unsigned holding_news = 1;
    static constexpr unsigned held_news = 2;

    void add_watermark(SourceIndex source_index, Watermark watermark);
    void look_for_plan(const Message& message);
    [[nodiscard]] Stamp proven_by_watermarks();
    void raise_holding();
    void raise_stable();
    void order_through(Stamp stamp);
    void count_backlog();

    void start_view(SourceSet source_indexes_new);
    void reach_view();
    void move_back_to(Stamp cut);
    void void_past_ends(const View& next);
    [[nodiscard]] bool is_of_other_history(const Checkpoint& checkpoint) const;
    [[nodiscard]] bool is_ahead(const Checkpoint& checkpoint) const;
    void order_up_to(Tally stable);
    [[nodiscard]] std::vector<SkippedMessage> ordered_in(const CommittedState& theirs) const;
    [[nodiscard]] bool has_parted_from(const View& theirs) const;
    void forget_history();
    void start_over_at(const Checkpoint& checkpoint);
    void jump_to(const Checkpoint& checkpoint);

    RecordKeeper& records_;
    OrderLog& log_;
    CommittedState committed_state_;
    std::optional<Decision> decision_;  // it ended the committed state's view
    std::optional<View> next_;          // and made this one
    Membership membership_;
    Watermarks watermarks_;
    Pool pool_;
    std::vector<SourceProof> source_indexes_;
    Claims tallies_;
    std::size_t claims_max_;
    std::optional<FirstPlan> plan_;
    unsigned news_ = 0;
    SourceSet source_indexes_with_news_ = 0;
    Stamp newest_clock_ = 0;
    Stamp newest_work_ = 0;
    Stamp last_ordered_ = 0;
    OrderArrivals arrivals_;
    std::uint64_t backlog_ = 0;
    bool forked_ = false;
    bool yields_ = false;
    bool has_seen_other_history_ = false;  // which does not keep it from following its own
};

}  // namespace emberline::ordering
