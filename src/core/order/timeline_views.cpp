// How the timeline moves from one view to another: at boot, by a decision, or by a checkpoint.
#include "core/order/timeline.h"

namespace emberline::ordering {

namespace {
constexpr LaneSet all_lanes = ~LaneSet{0};
}

Timeline::Timeline(const Saved& saved, RecordKeeper& records, OrderLog& log)
    : records_(records), log_(log), ledger_(saved.ledger), pool_(records) {
    marks_.holding = marks_.frontier = ledger_.frontier.tally;
    if (saved.decision) {
        next_ = next_view(ledger_.view, *saved.decision);
        decision_ = saved.decision;
    }
    start_view(all_lanes);
    for (const Parcel& parcel : saved.parcels) {
        add_parcel(parcel, true);
    }
    if (saved.vote.view == view().number) {
        hear_tally(saved.vote.held);
    }
}

// Resets all that is true only within a view. Marks are facts about a source, so they last as long as it.
void Timeline::start_view(LaneSet lanes_new) {
    const View& newest = view();
    lineup_ = {.number = newest.number, .start = newest.start.through, .lanes_changed = newest.lanes_changed};
    for (const Member& voter : newest.voters) {
        lineup_.seats.push_back(voter.node);
    }
    marks_.held.assign(newest.voters.size(), lineup_.start);
    marks_.stable = std::max(lineup_.start, marks_.frontier.through);
    marks_.sources.resize(newest.sources.size());
    lanes_.resize(newest.sources.size());
    for (std::size_t lane = 0; lane < newest.sources.size(); ++lane) {
        const Source& source = newest.sources[lane];
        lineup_.lanes.push_back(source.member.node);
        const Mark floor = next_ ? Mark{lineup_.start, source.count}
                                 : Mark{marks_.frontier.through, ledger_.frontier.lanes[lane].count};
        if ((lanes_new & bit(lane)) != 0) {
            lanes_[lane] = {.proven = source.head_start_end};
            lanes_[lane].history.restart(marks_.frontier.through);
            marks_.sources[lane] = floor;
        } else if (marks_.sources[lane].clock < floor.clock) {
            marks_.sources[lane] = floor;
        }
    }
    tallies_.clear();
    hear_tally(newest.start);
    plan_.reset();
    pool_.for_each([&](const Parcel& parcel) { look_for_plan(parcel); });
    newest_clock_ = std::max(newest_clock_, marks_.stable);
    lanes_with_news_ = all_lanes;
    news_ |= holding_news;
}

Decision Timeline::end_at(Stamp cut, Change change) const {
    Decision decision{.parent = view().name, .length = cut - lineup_.start, .change = std::move(change)};
    for (std::size_t lane = 0; lane < view().sources.size(); ++lane) {
        decision.counts.push_back(count_through(lane, cut) - view().sources[lane].count);
    }
    return decision;
}

Decision Timeline::planned_end() const {
    const FirstPlan& plan = plan_.value();
    return end_at(plan.stamp, plan.change);
}

bool Timeline::decide(const Decision& decision) {
    std::optional<View> next = next_ ? std::nullopt : next_view(ledger_.view, decision);
    if (!next) {
        return false;
    }
    const Tally cut = next->start;
    if (cut.through < marks_.frontier.through) {
        forked_ = true;
        return false;
    }
    for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
        lanes_[lane].proven = proven(lane);
        if ((next->lanes_changed & bit(lane)) != 0) {
            pool_.discard_after(lane, cut.through);
        }
    }
    if (marks_.holding.through > cut.through) {
        marks_.holding = {cut.through, marks_.frontier.parcels + pool_.count_through(cut.through)};
    }
    decision_ = decision;
    next_ = std::move(next);
    start_view(view().lanes_changed);
    advance();
    if (next_) {
        records_.save_views(ledger_, decision_);
    }
    return true;
}

void Timeline::reach_view() {
    ledger_.enter(*std::exchange(next_, std::nullopt));
    decision_.reset();
    records_.save_views(ledger_, decision_);
    for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
        if ((lineup_.lanes_changed & bit(lane)) != 0) {
            lanes_[lane].history.restart(0);
        }
    }
    lanes_with_news_ = all_lanes;
    news_ |= holding_news;
}

void Timeline::order_up_to(Tally stable) {
    hear_tally(stable);
    marks_.stable = std::max(marks_.stable, stable.through);
    news_ |= held_news;
    advance();
}

void Timeline::adopt(const Checkpoint& checkpoint) {
    const View& theirs = checkpoint.ledger.view;
    const Tally frontier = checkpoint.ledger.frontier.tally;
    const auto knows = [&](const View& ours) { return theirs.number == ours.number; };
    if (forked_ || (knows(view()) && theirs.name != view().name) ||
        (knows(ledger_.view) && theirs.name != ledger_.view.name)) {
        return;
    }
    // Parcels that this node vouched for as a voter must reach its log, or a jump would thin out the
    // copies of an accepted command. Past the next view, a majority of later voters has them all.
    if (knows(view()) || knows(ledger_.view)) {
        order_up_to(frontier);
    } else if (theirs.number == view().number + 1) {
        forked_ = theirs.start.through < marks_.frontier.through;
        order_up_to(theirs.start);
    }
    const bool ahead =
        std::pair{theirs.number, frontier.through} > std::pair{ledger_.view.number, marks_.frontier.through};
    if (ahead && !forked_ && frontier.through >= marks_.frontier.through) {
        jump_to(checkpoint);
    }
}

void Timeline::jump_to(const Checkpoint& checkpoint) {
    const View before = view();
    const bool same_view = checkpoint.ledger.view.number <= before.number;
    const Tally holding = marks_.holding;
    const std::vector<Stamp> held = marks_.held;
    const Stamp stable = marks_.stable;
    if (checkpoint.ledger.view.number != ledger_.view.number) {
        next_.reset();
        decision_.reset();
    }
    ledger_ = checkpoint.ledger;
    marks_.holding = marks_.frontier = ledger_.frontier.tally;
    pool_.discard_through(marks_.frontier.through);

    LaneSet lanes_new = 0;
    for (std::size_t lane = 0; lane < consoles_max && !same_view; ++lane) {
        if (!view().keeps_source(before, lane)) {
            pool_.discard_after(lane, 0);
            lanes_new |= bit(lane);
        }
    }
    start_view(lanes_new);
    for (LaneProof& lane : lanes_) {
        lane.history.restart(marks_.frontier.through);
    }
    if (same_view) {
        marks_.held = held;
        marks_.stable = std::max(marks_.stable, stable);
        hear_tally(holding);
    }
    log_.jump_to(checkpoint.position);
    records_.save_views(ledger_, decision_);
    advance();
}

}  // namespace emberline::ordering
