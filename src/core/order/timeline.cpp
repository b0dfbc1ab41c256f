// The timeline within one view. timeline_views.cpp moves it from one view to another.
#include "core/order/timeline.h"

#include "core/order/codec.h"

namespace emberline::ordering {

Stamp Timeline::proven(std::size_t lane) const {
    return std::max(lanes_[lane].proven, marks_.holding.through);
}

std::uint64_t Timeline::count_through(std::size_t lane, Stamp stamp) const {
    // Frames mostly count from the frontier, where the pool need not be searched.
    const std::uint64_t pooled = stamp > marks_.frontier.through ? pool_.count_through(lane, stamp) : 0;
    return ledger_.frontier.lanes[lane].count + pooled;
}

std::optional<std::uint64_t> Timeline::count_at(Lane lane, Stamp stamp) const {
    if (stamp > marks_.holding.through) {
        return std::nullopt;
    }
    if (!view().has_source(lane) ||
        (view().sources[lane].admitted == view().number && stamp <= lineup_.start)) {
        return 0;
    }
    if (stamp >= marks_.frontier.through) {
        return count_through(lane, stamp);
    }
    const std::optional<std::uint64_t> later = lanes_[lane].history.count_after(stamp);
    return later ? std::optional{ledger_.frontier.lanes[lane].count - *later} : std::nullopt;
}

bool Timeline::is_void(const Parcel& parcel) const {
    // A transport may still decode a dropped source's parcel, from the batch that the cut falls in.
    const View& its_view = parcel.stamp > lineup_.start ? view() : ledger_.view;
    return !its_view.has_source(parcel.lane) || parcel.stamp <= its_view.sources[parcel.lane].head_start_end;
}

void Timeline::add_parcel(Parcel parcel, bool saved) {
    if (parcel.stamp <= marks_.holding.through || parcel.stamp > stamp_max || is_void(parcel) ||
        parcel.body.empty() || parcel.body.size() > command_bytes_max) {
        return;
    }
    if (const Parcel* added = pool_.add(std::move(parcel), saved)) {
        newest_clock_ = std::max(newest_clock_, added->stamp);
        newest_work_ = std::max(newest_work_, added->stamp);
        look_for_plan(*added);
        lanes_with_news_ |= bit(added->lane);
        news_ |= holding_news;
    }
}

void Timeline::add_mark(Lane lane, Mark mark) {
    if (mark.clock <= marks_.holding.through || mark.clock > stamp_max || !view().has_source(lane) ||
        !lanes_[lane].marks.add(mark)) {
        return;
    }
    lanes_with_news_ |= bit(lane);
    news_ |= holding_news;
    if (Mark& newest = marks_.sources[lane]; mark.clock > newest.clock) {
        if (mark.count > newest.count) {
            newest_work_ = std::max(newest_work_, mark.clock);
        }
        newest_clock_ = std::max(newest_clock_, mark.clock);
        newest = mark;
    }
}

void Timeline::look_for_plan(const Parcel& parcel) {
    if (parcel.kind != ParcelKind::control || parcel.stamp <= lineup_.start) {
        return;
    }
    const NodeId console = lineup_.lanes[parcel.lane];
    if (plan_ && std::pair{plan_->stamp, plan_->console} < std::pair{parcel.stamp, console}) {
        return;
    }
    std::optional<Plan> plan = decode<std::optional<Plan>>(parcel.body).value_or(std::nullopt);
    if (plan && plan->view == view().number && fits(view(), plan->change)) {
        plan_ = FirstPlan{parcel.stamp, console, std::move(plan->change)};
    }
}

void Timeline::advance() {
    while (news_ != 0) {
        const unsigned news = std::exchange(news_, 0);
        if ((news & holding_news) != 0) {
            raise_holding();
        }
        if ((news & held_news) != 0) {
            raise_stable();
        }
        const Stamp through = std::min(marks_.holding.through, marks_.stable);
        order_through(next_ ? std::min(through, lineup_.start) : through);
        if (next_ && marks_.frontier == next_->start) {
            reach_view();
        }
    }
    count_backlog();
}

Stamp Timeline::proven_by_marks() {
    Stamp least = lineup_.lanes.empty() ? lineup_.start : stamp_max;
    for (std::size_t lane = 0; lane < lineup_.lanes.size(); ++lane) {
        if (lineup_.lanes[lane] == no_node) {
            continue;
        }
        LaneProof& proof = lanes_[lane];
        if ((lanes_with_news_ & bit(lane)) != 0) {
            proof.proven =
                proof.marks.match(proven(lane), [&](Stamp stamp) { return count_through(lane, stamp); });
        }
        least = std::min(least, proof.proven);
    }
    lanes_with_news_ = 0;
    return least;
}

void Timeline::raise_holding() {
    const auto total_through = [&](Stamp stamp) {
        return marks_.frontier.parcels + pool_.count_through(stamp);
    };
    // Before a cut is reached, a lane may hold parcels of two sources, which only a tally counts rightly.
    Stamp through = next_ ? marks_.holding.through : std::max(marks_.holding.through, proven_by_marks());
    through = tallies_.match(through, total_through);
    if (plan_) {
        through = std::min(through, plan_->stamp);
    }
    if (next_ && through >= lineup_.start) {
        through = lineup_.start;
    }
    if (through <= marks_.holding.through) {
        return;
    }
    marks_.holding = {through, total_through(through)};
    newest_clock_ = std::max(newest_clock_, through);
    for (std::size_t lane = 0; lane < lineup_.lanes.size(); ++lane) {
        if (marks_.sources[lane].clock < through && lineup_.lanes[lane] != no_node) {
            marks_.sources[lane] = {through, count_through(lane, through)};
        }
    }
}

void Timeline::raise_stable() {
    const std::size_t majority = view().majority();
    for (const Stamp held : marks_.held) {
        if (held > marks_.stable &&
            std::cmp_greater_equal(
                std::ranges::count_if(marks_.held, [&](Stamp other) { return other >= held; }), majority)) {
            marks_.stable = held;
        }
    }
}

void Timeline::order_through(Stamp stamp) {
    if (stamp <= marks_.frontier.through) {
        return;
    }
    // No parcel waits if the two tallies agree, and that is the usual case.
    const bool any_held = marks_.holding.parcels != marks_.frontier.parcels;
    while (const std::optional<Parcel> parcel =
               any_held ? pool_.take_next(ledger_.view, stamp) : std::nullopt) {
        ledger_.count(*parcel);
        if (parcel->kind != ParcelKind::control) {
            log_.append(ledger_.view.sources[parcel->lane].member.node, *parcel);
        }
        if (parcel->lane < lanes_.size()) {
            lanes_[parcel->lane].history.add(parcel->stamp);
        }
        last_ordered_ = parcel->stamp;
    }
    ledger_.frontier.tally.through = stamp;
    if (ledger_.frontier.tally.parcels != marks_.frontier.parcels) {
        records_.save_frontier(ledger_.frontier);
    }
    marks_.frontier = ledger_.frontier.tally;
}

void Timeline::count_backlog() {
    const View& newest = view();
    std::uint64_t known = newest.start.parcels;
    for (std::size_t lane = 0; lane < newest.sources.size(); ++lane) {
        known += marks_.sources[lane].count - newest.sources[lane].count;
    }
    known = std::max({known, tallies_.count_max(), marks_.frontier.parcels + pool_.size()});
    backlog_ = known - marks_.frontier.parcels;
}

}  // namespace emberline::ordering
