// The timeline within one view. timeline_views.cpp moves it from one view to another.
#include "core/replica/timeline/timeline.h"

#include "core/replica/view/codec.h"

namespace emberline::ordering {

Stamp Timeline::proven(std::size_t source_index) const {
    return std::max(source_indexes_[source_index].proven, watermarks_.holding.through);
}

std::uint64_t Timeline::count_through(std::size_t source_index, Stamp stamp) const {
    // Frames mostly count from the commit point, where the pool need not be searched.
    const std::uint64_t pooled =
        stamp > watermarks_.commit_point.through ? pool_.count_through(source_index, stamp) : 0;
    return committed_state_.commit_point.source_indexes[source_index].count + pooled;
}

std::optional<std::uint64_t> Timeline::count_at(SourceIndex source_index, Stamp stamp) const {
    if (stamp > watermarks_.holding.through) {
        return std::nullopt;
    }
    if (!view().has_source(source_index) ||
        (view().sources[source_index].admitted == view().number && stamp <= membership_.start)) {
        return 0;
    }
    if (stamp >= watermarks_.commit_point.through) {
        return count_through(source_index, stamp);
    }
    const std::optional<std::uint64_t> later = source_indexes_[source_index].history.count_after(stamp);
    return later ? std::optional{committed_state_.commit_point.source_indexes[source_index].count - *later}
                 : std::nullopt;
}

bool Timeline::is_void(const Message& message) const {
    // A transport may still decode a dropped source's message, from the generation that the cut falls in.
    const bool is_before_cut = message.stamp <= membership_.start;
    if (is_before_cut && message.source_index < view().ends.size() &&
        message.stamp > view().ends[message.source_index]) {
        return true;
    }
    const View& its_view = is_before_cut ? committed_state_.view : view();
    return !its_view.has_source(message.source_index) ||
           message.stamp <= its_view.sources[message.source_index].head_start_end;
}

void Timeline::add_message(Message message, bool saved) {
    if (message.stamp <= watermarks_.holding.through || message.stamp > stamp_max || is_void(message) ||
        message.body.empty() || message.body.size() > message_bytes_max) {
        return;
    }
    if (const Message* added = pool_.add(std::move(message), saved)) {
        newest_clock_ = std::max(newest_clock_, added->stamp);
        newest_work_ = std::max(newest_work_, added->stamp);
        arrivals_.count += added->kind != MessageKind::control ? 1 : 0;
        look_for_plan(*added);
        source_indexes_with_news_ |= bit(added->source_index);
        news_ |= holding_news;
    }
}

void Timeline::add_watermark(SourceIndex source_index, Watermark watermark) {
    if (watermark.clock <= watermarks_.holding.through || watermark.clock > stamp_max ||
        !view().has_source(source_index) ||
        !source_indexes_[source_index].watermarks.add(watermark, claims_max_)) {
        return;
    }
    source_indexes_with_news_ |= bit(source_index);
    news_ |= holding_news;
    if (Watermark& newest = watermarks_.sources[source_index]; watermark.clock > newest.clock) {
        if (watermark.count > newest.count) {
            newest_work_ = std::max(newest_work_, watermark.clock);
        }
        newest_clock_ = std::max(newest_clock_, watermark.clock);
        newest = watermark;
    }
}

void Timeline::look_for_plan(const Message& message) {
    if (message.kind != MessageKind::control || message.stamp <= membership_.start) {
        return;
    }
    const NodeId console = membership_.source_indexes[message.source_index];
    if (plan_ && std::pair{plan_->stamp, plan_->console} < std::pair{message.stamp, console}) {
        return;
    }
    std::optional<Plan> plan = decode<std::optional<Plan>>(message.body).value_or(std::nullopt);
    if (plan && plan->view == view().number && fits(view(), plan->change)) {
        plan_ = FirstPlan{message.stamp, console, std::move(plan->change)};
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
        const Stamp through = std::min(watermarks_.holding.through, watermarks_.stable);
        order_through(next_ ? std::min(through, membership_.start) : through);
        if (next_ && watermarks_.commit_point == next_->start) {
            reach_view();
        }
    }
    count_backlog();
}

Stamp Timeline::proven_by_watermarks() {
    Stamp least = membership_.source_indexes.empty() ? membership_.start : stamp_max;
    for (std::size_t source_index = 0; source_index < membership_.source_indexes.size(); ++source_index) {
        if (membership_.source_indexes[source_index] == no_node) {
            continue;
        }
        SourceProof& proof = source_indexes_[source_index];
        if ((source_indexes_with_news_ & bit(source_index)) != 0) {
            proof.proven = proof.watermarks.match(
                proven(source_index), [&](Stamp stamp) { return count_through(source_index, stamp); });
        }
        least = std::min(least, proof.proven);
    }
    source_indexes_with_news_ = 0;
    return least;
}

void Timeline::raise_holding() {
    const auto total_through = [&](Stamp stamp) {
        return watermarks_.commit_point.messages + pool_.count_through(stamp);
    };
    // Before a cut is reached, a source index may hold messages of two sources, which only a tally counts
    // rightly.
    Stamp through =
        next_ ? watermarks_.holding.through : std::max(watermarks_.holding.through, proven_by_watermarks());
    through = tallies_.match(through, total_through);
    if (plan_) {
        through = std::min(through, plan_->stamp);
    }
    if (next_ && through >= membership_.start) {
        through = membership_.start;
    }
    if (through <= watermarks_.holding.through) {
        return;
    }
    watermarks_.holding = {through, total_through(through)};
    newest_clock_ = std::max(newest_clock_, through);
    for (std::size_t source_index = 0; source_index < membership_.source_indexes.size(); ++source_index) {
        if (watermarks_.sources[source_index].clock < through &&
            membership_.source_indexes[source_index] != no_node) {
            watermarks_.sources[source_index] = {through, count_through(source_index, through)};
        }
    }
}

void Timeline::raise_stable() {
    const std::size_t majority = view().majority();
    for (const Stamp held : watermarks_.held) {
        if (held > watermarks_.stable &&
            std::cmp_greater_equal(
                std::ranges::count_if(watermarks_.held, [&](Stamp other) { return other >= held; }),
                majority)) {
            watermarks_.stable = held;
        }
    }
}

void Timeline::order_through(Stamp stamp) {
    if (stamp <= watermarks_.commit_point.through) {
        return;
    }
    if (watermarks_.commit_point.through > 0) {
        log_.bound_tip(watermarks_.commit_point.through);
    }
    // No message waits if the two tallies agree, and that is the usual case.
    const bool any_held = watermarks_.holding.messages != watermarks_.commit_point.messages;
    while (const std::optional<Message> message =
               any_held ? pool_.take_next(committed_state_.view, stamp) : std::nullopt) {
        committed_state_.count(*message);
        if (message->kind != MessageKind::control) {
            log_.append(committed_state_.view.sources[message->source_index].member.node, *message);
            arrivals_.last_ordered = message->stamp;
        }
        if (message->source_index < source_indexes_.size()) {
            source_indexes_[message->source_index].history.add(message->stamp);
        }
        last_ordered_ = message->stamp;
    }
    committed_state_.commit_point.tally.through = stamp;
    if (committed_state_.commit_point.tally.messages != watermarks_.commit_point.messages) {
        records_.save_commit_point(committed_state_.commit_point);
    }
    watermarks_.commit_point = committed_state_.commit_point.tally;
}

void Timeline::save_pool_through(Stamp stamp) {
    for (std::size_t source_index = 0; source_index < source_indexes_.size(); ++source_index) {
        pool_.save_through(source_index, stamp);
    }
}

// Before a cut is reached, only a tally counts rightly.
bool Timeline::lacks_a_message() const {
    for (std::size_t source_index = 0; !next_ && source_index < watermarks_.sources.size(); ++source_index) {
        const Watermark& newest = watermarks_.sources[source_index];
        if (newest.clock > proven(source_index) && newest.count > count_through(source_index, newest.clock)) {
            return true;
        }
    }
    return !tallies_.is_empty();
}

void Timeline::count_backlog() {
    const View& newest = view();
    std::uint64_t known = newest.start.messages;
    for (std::size_t source_index = 0; source_index < newest.sources.size(); ++source_index) {
        known += watermarks_.sources[source_index].count - newest.sources[source_index].count;
    }
    known = std::max({known, tallies_.count_max(), watermarks_.commit_point.messages + pool_.size()});
    backlog_ = known - watermarks_.commit_point.messages;
}

}  // namespace emberline::ordering
