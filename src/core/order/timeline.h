#pragma once

#include <utility>

#include "core/base/preload.h"
#include "core/order/claims.h"
#include "core/order/lane_history.h"
#include "core/order/pool.h"

namespace emberline::ordering {

// What every node does: it pools parcels, works out how far it holds and how far is stable, and appends
// to the log up to there.
//
//     ledger's view      | newest view
//     ---frontier--------start--------holding / stable--------first plan---> stamps
//
// The frontier is in the newest view, except while parcels before a decided cut are still on their way.
class Timeline {
public:
    struct FirstPlan {
        Stamp stamp = 0;
        NodeId console{};
        Change change;
    };

    Timeline(const Saved& saved, RecordKeeper& records, OrderLog& log);

    [[nodiscard]] const View& view() const { return next_ ? *next_ : ledger_.view; }
    [[nodiscard]] bool has_reached_view() const { return !next_; }
    [[nodiscard]] const Ledger& ledger() const { return ledger_; }
    [[nodiscard]] const Lineup& lineup() const { return lineup_; }
    [[nodiscard]] const Marks& marks() const { return marks_; }
    [[nodiscard]] const Pool& pool() const { return pool_; }
    [[nodiscard]] const std::optional<FirstPlan>& first_plan() const { return plan_; }
    // This node has all of that lane's parcels through here.
    [[nodiscard]] Stamp proven(std::size_t lane) const;
    [[nodiscard]] Stamp newest_clock() const { return newest_clock_; }
    // Once every source's clock has passed this, every parcel known to exist can be held.
    [[nodiscard]] Stamp newest_work() const { return newest_work_; }
    [[nodiscard]] Stamp last_ordered() const { return last_ordered_; }
    [[nodiscard]] std::uint64_t backlog() const { return backlog_; }
    [[nodiscard]] std::optional<std::uint64_t> count_at(Lane lane, Stamp stamp) const;
    [[nodiscard]] bool is_void(const Parcel& parcel) const;
    [[nodiscard]] bool has_forked() const { return forked_; }

    void add_parcel(Parcel parcel, bool saved);
    void hear_mark(Lane lane, Mark mark) {
        if (lane < marks_.sources.size() &&
            mark.clock > std::min(lanes_[lane].proven, marks_.sources[lane].clock)) {
            add_mark(lane, mark);
        }
    }
    void hear_held(Seat seat, Stamp held) {
        if (seat < marks_.held.size() && held > marks_.held[seat] && held <= stamp_max) {
            marks_.held[seat] = held;
            news_ |= held_news;
        }
    }
    void hear_tally(Tally tally) {
        if (tally.through > marks_.holding.through && tally.through <= stamp_max &&
            tallies_.add({tally.through, tally.parcels})) {
            news_ |= holding_news;
        }
    }
    [[nodiscard]] bool has_news() const { return news_ != 0; }
    void advance();

    void save_pool_through(Stamp stamp) { pool_.save_through(stamp); }
    // The decision that ends this view at `cut`, which is held and not behind the frontier.
    [[nodiscard]] Decision end_at(Stamp cut, Change change) const;
    [[nodiscard]] bool is_plan_stable() const { return plan_ && marks_.frontier.through >= plan_->stamp; }
    [[nodiscard]] Decision planned_end() const;
    // False if it cannot be applied, or not until the present view is reached.
    bool decide(const Decision& decision);

    [[nodiscard]] Checkpoint checkpoint() const { return {ledger_, log_.tip(), decision_}; }
    void adopt(const Checkpoint& checkpoint);

    void warm_cache() const {
        preload(marks_.sources, marks_.held, lineup_.lanes, lineup_.seats, view().sources,
                ledger_.frontier.lanes, lanes_);
    }

private:
    struct LaneProof {
        Stamp proven = 0;
        Claims marks;
        LaneHistory history;
    };
    static constexpr unsigned holding_news = 1;
    static constexpr unsigned held_news = 2;

    void add_mark(Lane lane, Mark mark);
    void look_for_plan(const Parcel& parcel);
    [[nodiscard]] std::uint64_t count_through(std::size_t lane, Stamp stamp) const;
    [[nodiscard]] Stamp proven_by_marks();
    void raise_holding();
    void raise_stable();
    void order_through(Stamp stamp);
    void count_backlog();

    void start_view(LaneSet lanes_new);
    void reach_view();
    void order_up_to(Tally stable);
    void jump_to(const Checkpoint& checkpoint);

    RecordKeeper& records_;
    OrderLog& log_;
    Ledger ledger_;
    std::optional<Decision> decision_;  // it ended the ledger's view
    std::optional<View> next_;          // and made this one
    Lineup lineup_;
    Marks marks_;
    Pool pool_;
    std::vector<LaneProof> lanes_;
    Claims tallies_;
    std::optional<FirstPlan> plan_;
    unsigned news_ = 0;
    LaneSet lanes_with_news_ = 0;
    Stamp newest_clock_ = 0;
    Stamp newest_work_ = 0;
    Stamp last_ordered_ = 0;
    std::uint64_t backlog_ = 0;
    bool forked_ = false;
};

}  // namespace emberline::ordering
