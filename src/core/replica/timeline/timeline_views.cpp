// How the timeline moves from one view to another: at boot, by a decision, or by a checkpoint.
#include "core/base/require.h"
#include "core/replica/timeline/timeline.h"

namespace emberline::ordering {

namespace {
constexpr SourceSet all_source_indexes = ~SourceSet{0};

bool lacks_sitting_of(const View& later, const View& ours) {
    return are_two_sittings(sitting_at(later.sittings, ours.number), sitting_at(ours.sittings, ours.number));
}

}  // namespace

Timeline::Timeline(const Saved& saved, RecordKeeper& records, OrderLog& log, const Caps& caps)
    : records_(records),
      log_(log),
      committed_state_(saved.committed_state),
      pool_(records, caps.pooled_messages),
      claims_max_(caps.open_claims) {
    watermarks_.holding = watermarks_.commit_point = committed_state_.commit_point.tally;
    if (saved.decision) {
        next_ = next_view(committed_state_.view, *saved.decision);
        decision_ = saved.decision;
    }
    start_view(all_source_indexes);
    for (const Message& message : saved.messages) {
        add_message(message, true);
    }
    if (saved.vote.view == view().number) {
        hear_tally(saved.vote.held);
    }
}

// Resets all that is true only within a view. Watermarks are facts about a source, so they last as long as
// it.
void Timeline::start_view(SourceSet source_indexes_new) {
    const View& newest = view();
    membership_ = {.number = newest.number,
                   .start = newest.start.through,
                   .source_indexes_changed = newest.source_indexes_changed,
                   .lineage = newest.lineage(),
                   .sittings = newest.sittings};
    for (const Member& voter : std::span{newest.voters}.first(std::min(newest.voters.size(), voters_max))) {
        membership_.voter_indexes.push_back(voter.node);
        membership_.voter_boots.push_back(voter.boot);
    }
    watermarks_.held.assign(membership_.voter_indexes.size(), membership_.start);
    watermarks_.stable = std::max(membership_.start, watermarks_.commit_point.through);
    watermarks_.sources.resize(newest.sources.size());
    source_indexes_.resize(newest.sources.size());
    for (std::size_t source_index = 0; source_index < newest.sources.size(); ++source_index) {
        const Source& source = newest.sources[source_index];
        membership_.source_indexes.push_back(source.member.node);
        const Watermark floor =
            next_ ? Watermark{membership_.start, source.count}
                  : Watermark{watermarks_.commit_point.through,
                              committed_state_.commit_point.source_indexes[source_index].count};
        if ((source_indexes_new & bit(source_index)) != 0) {
            source_indexes_[source_index] = {.proven = source.head_start_end};
            source_indexes_[source_index].history.restart(watermarks_.commit_point.through);
            watermarks_.sources[source_index] = floor;
        } else if (watermarks_.sources[source_index].clock < floor.clock) {
            watermarks_.sources[source_index] = floor;
        }
    }
    tallies_.clear();
    hear_tally(newest.start);
    plan_.reset();
    pool_.for_each([&](const Message& message) { look_for_plan(message); });
    newest_clock_ = std::max(newest_clock_, watermarks_.stable);
    source_indexes_with_news_ = all_source_indexes;
    news_ |= holding_news;
}

Decision Timeline::end_at(Stamp cut, Change change) const {
    Decision decision{.parent = view().name, .length = cut - membership_.start, .change = std::move(change)};
    for (std::size_t source_index = 0; source_index < view().sources.size(); ++source_index) {
        decision.counts.push_back(count_through(source_index, cut) - view().sources[source_index].count);
    }
    return decision;
}

Decision Timeline::end_past_dropped(Stamp least, Change change) const {
    const SourceSet kept = view().source_indexes_in_use() & ~change.dropped;
    Stamp cut = kept == 0 || plan_ ? least : newest_work_;
    for (std::size_t source_index = 0; source_index < view().sources.size(); ++source_index) {
        cut = (kept & bit(source_index)) != 0 ? std::min(cut, proven(source_index)) : cut;
    }
    if (change.dropped == 0 || cut <= least) {
        return end_at(least, std::move(change));
    }
    Decision decision{.parent = view().name, .length = cut - membership_.start, .change = std::move(change)};
    for (std::size_t source_index = 0; source_index < view().sources.size(); ++source_index) {
        const Stamp end = (kept & bit(source_index)) != 0 ? cut : least;
        decision.ends.push_back(end - membership_.start);
        decision.counts.push_back(count_through(source_index, end) - view().sources[source_index].count);
    }
    return decision;
}

Decision Timeline::planned_end() const {
    const FirstPlan& plan = plan_.value();
    return end_at(plan.stamp, plan.change);
}

Decision Timeline::end_at_proofs(Change change) const {
    Decision decision{.parent = view().name, .change = std::move(change)};
    for (std::size_t source_index = 0; source_index < view().sources.size(); ++source_index) {
        const Stamp end =
            view().has_source(source_index) ? proven(source_index) : watermarks_.holding.through;
        decision.ends.push_back(end - membership_.start);
        decision.counts.push_back(count_through(source_index, end) - view().sources[source_index].count);
        decision.length = std::max(decision.length, decision.ends.back());
    }
    return decision;
}

bool Timeline::can_fill(const Decision& decision) {
    if (decision.ends.empty()) {
        const Tally cut = cut_of(view(), decision);
        hear_tally(cut);
        return watermarks_.holding.through >= cut.through;
    }
    bool filled = true;
    for (SourceIndex source_index = 0; source_index < view().sources.size(); ++source_index) {
        const Watermark end{membership_.start + decision.ends[source_index],
                            view().sources[source_index].count + decision.counts[source_index]};
        hear_watermark(source_index, end);
        filled = filled && (!view().has_source(source_index) || proven(source_index) >= end.clock);
    }
    return filled;
}

void Timeline::save_pool_for(const Decision& decision) {
    for (std::size_t source_index = 0; source_index < source_indexes_.size(); ++source_index) {
        pool_.save_through(
            source_index,
            membership_.start + (decision.ends.empty() ? decision.length : decision.ends[source_index]));
    }
}

bool Timeline::has_ordered_past(const Decision& decision) const {
    for (std::size_t source_index = 0; source_index < decision.counts.size(); ++source_index) {
        if (committed_state_.commit_point.source_indexes[source_index].count >
            committed_state_.view.sources[source_index].count + decision.counts[source_index]) {
            return true;
        }
    }
    return false;
}

// Voters whose disks lost their last seconds cut at the last message, and know nothing of the clocks that had
// passed it. A node that does has the same log.
void Timeline::move_back_to(Stamp cut) {
    committed_state_.commit_point.tally.through = std::min(committed_state_.commit_point.tally.through, cut);
    watermarks_.commit_point = committed_state_.commit_point.tally;
    watermarks_.stable = std::min(watermarks_.stable, cut);
    if (watermarks_.holding.through > cut) {
        watermarks_.holding = {cut, watermarks_.commit_point.messages + pool_.count_through(cut)};
    }
}

// Any tally heard so far may count a void message, which could then stand in for one that is missing.
void Timeline::void_past_ends(const View& next) {
    if (next.ends.empty()) {
        return;
    }
    for (std::size_t source_index = 0; source_index < next.ends.size(); ++source_index) {
        if ((next.source_indexes_changed & bit(source_index)) != 0) {
            pool_.discard_after(source_index, next.ends[source_index]);
        }
    }
    watermarks_.holding = watermarks_.commit_point;
    tallies_.clear();
    plan_.reset();
}

bool Timeline::decide(const Decision& decision) {
    std::optional<View> next = next_ ? std::nullopt : next_view(committed_state_.view, decision);
    if (!next) {
        return false;
    }
    if (has_ordered_past(decision)) {
        forked_ = true;
        return false;
    }
    const Tally cut = next->start;
    for (std::size_t source_index = 0; source_index < source_indexes_.size(); ++source_index) {
        source_indexes_[source_index].proven = proven(source_index);
        if ((next->source_indexes_changed & bit(source_index)) != 0) {
            pool_.discard_after(source_index, cut.through);
        }
    }
    move_back_to(cut.through);
    void_past_ends(*next);
    decision_ = decision;
    next_ = std::move(next);
    start_view(view().source_indexes_changed);
    advance();
    if (next_) {
        records_.save_views(committed_state_, decision_);
    }
    return true;
}

void Timeline::end_alone(Member voter, Stamp room) {
    // A cut that it cannot fill is given up, with all that came after it.
    if (std::exchange(next_, std::nullopt)) {
        decision_.reset();
        discard_pool();
        watermarks_.holding = watermarks_.commit_point;
        start_view(all_source_indexes);
    }
    advance();
    Change change{.dropped = view().source_indexes_in_use()};
    for (VoterIndex seat = 0; !view().has_spare_founders() && seat < view().voter_index_count(); ++seat) {
        change.seated.push_back({seat, {}});
    }
    change.seated.push_back({0, voter});
    const bool has_ended = decide(view().sources.empty() ? end_at(watermarks_.commit_point.through, change)
                                                         : end_at_proofs(change));
    require(has_ended && has_reached_view(), "a node has all that it can prove");
    if (room > 0) {
        require(decide(end_at(watermarks_.commit_point.through + room, {})) && has_reached_view(),
                "a view with no source can end anywhere");
    }
}

void Timeline::reach_view() {
    View next = std::exchange(next_, std::nullopt).value();
    decision_.reset();
    committed_state_.enter(std::move(next));
    records_.save_views(committed_state_, decision_);
    for (std::size_t source_index = 0; source_index < source_indexes_.size(); ++source_index) {
        if ((membership_.source_indexes_changed & bit(source_index)) != 0) {
            source_indexes_[source_index].history.restart(0);
        }
    }
    source_indexes_with_news_ = all_source_indexes;
    news_ |= holding_news;
}

void Timeline::order_up_to(Tally stable) {
    hear_tally(stable);
    watermarks_.stable = std::max(watermarks_.stable, stable.through);
    news_ |= held_news;
    advance();
}

// In one history, a later view has all the messages of an earlier one. Old disks can fork it.
bool Timeline::is_of_other_history(const Checkpoint& checkpoint) const {
    const CommittedState& theirs = checkpoint.committed_state;
    const bool may_differ = log_.tip().index > checkpoint.position.index ||
                            are_two_foundings(theirs.view.founding, view().founding) ||
                            !committed_state_.may_precede(theirs);
    return theirs.view.number > view().number &&
           (may_differ || watermarks_.commit_point.messages > theirs.commit_point.tally.messages);
}

// That view is later, and does not come from this one.
bool Timeline::has_parted_from(const View& theirs) const {
    return theirs.number > view().number && lacks_sitting_of(theirs, view());
}

void Timeline::forget_history() {
    log_.start_over();
    pool_.discard_through(stamp_max);
    committed_state_ = {};
    next_.reset();
    decision_.reset();
    watermarks_.holding = watermarks_.commit_point = {};
    forked_ = has_seen_other_history_ = false;
}

void Timeline::start_over(const View& founding_view) {
    forget_history();
    committed_state_.view = founding_view;
    start_view(all_source_indexes);
    records_.save_views(committed_state_, decision_);
}

void Timeline::start_over_at(const Checkpoint& checkpoint) {
    forget_history();
    jump_to(checkpoint);
}

std::vector<SkippedMessage> Timeline::adopt(const Checkpoint& checkpoint) {
    const View& theirs = checkpoint.committed_state.view;
    const Tally commit_point = checkpoint.committed_state.commit_point.tally;
    const auto knows = [&](const View& ours) { return theirs.number == ours.number; };
    if (log_.is_provisional() && theirs.number > view().number &&
        (forked_ || is_of_other_history(checkpoint) || has_parted_from(theirs))) {
        start_over_at(checkpoint);
        return {};
    }
    if (forked_ || (knows(view()) && theirs.name != view().name) ||
        (knows(committed_state_.view) && theirs.name != committed_state_.view.name)) {
        return {};
    }
    if (has_parted_from(theirs) && !yields_) {
        return {};
    }
    if (is_of_other_history(checkpoint)) {
        has_seen_other_history_ = true;
        return {};
    }
    if (next_ && knows(committed_state_.view) && commit_point.through > membership_.start) {
        return {};  // its sender has yet to move back
    }
    // Messages that this node vouched for as a voter must reach its log, or a jump would thin out the
    // copies of an accepted command. Past the next view, a majority of later voters has them all.
    if (knows(view()) || knows(committed_state_.view)) {
        if (const auto next = checkpoint.decision ? next_view(theirs, *checkpoint.decision) : std::nullopt;
            next && knows(view())) {
            void_past_ends(*next);
        }
        order_up_to(commit_point);
    } else if (theirs.number == view().number + 1) {
        forked_ = theirs.start.messages < watermarks_.commit_point.messages;
        void_past_ends(theirs);
        order_up_to(theirs.start);
    }
    if (forked_ || !is_ahead(checkpoint)) {
        return {};
    }
    std::vector<SkippedMessage> skipped = ordered_in(checkpoint.committed_state);
    jump_to(checkpoint);
    return skipped;
}

// A source's messages are in the log up to its last command there, and void after it. Once its console has
// sent as a later source there is no telling, but that console has then made the same choice itself.
std::vector<SkippedMessage> Timeline::ordered_in(const CommittedState& theirs) const {
    std::vector<SkippedMessage> ordered;
    pool_.for_each([&](const Message& message) {
        const View& its_view = message.stamp <= membership_.start ? committed_state_.view : view();
        if (message.kind == MessageKind::control || !its_view.has_source(message.source_index)) {
            return;
        }
        const Source& source = its_view.sources[message.source_index];
        const std::optional<CommandId> last = theirs.last_command(source.member.node);
        if (last && last->boot == source.member.boot && last->admitted == source.admitted &&
            message.stamp <= last->stamp) {
            ordered.push_back({source.member.node, message});
        }
    });
    return ordered;
}

// A later view may start before this node's commit point, but never with fewer messages.
bool Timeline::is_ahead(const Checkpoint& checkpoint) const {
    const Tally commit_point = checkpoint.committed_state.commit_point.tally;
    return commit_point.messages >= watermarks_.commit_point.messages &&
           std::pair{checkpoint.committed_state.view.number, commit_point.through} >
               std::pair{committed_state_.view.number, watermarks_.commit_point.through};
}

void Timeline::jump_to(const Checkpoint& checkpoint) {
    require(checkpoint.committed_state.commit_point.tally.messages >= watermarks_.commit_point.messages,
            "the commit point never goes back");
    const View before = view();
    const bool same_view = checkpoint.committed_state.view.number <= before.number;
    const Tally holding = watermarks_.holding;
    const std::vector<Stamp> held = watermarks_.held;
    const Stamp stable = watermarks_.stable;
    if (checkpoint.committed_state.view.number != committed_state_.view.number) {
        next_.reset();
        decision_.reset();
    }
    committed_state_ = checkpoint.committed_state;
    arrivals_ = {.count = arrivals_.count + 1};
    watermarks_.holding = watermarks_.commit_point = committed_state_.commit_point.tally;
    pool_.discard_through(watermarks_.commit_point.through);

    SourceSet source_indexes_new = 0;
    for (std::size_t source_index = 0; source_index < consoles_max && !same_view; ++source_index) {
        if (!view().keeps_source(before, source_index)) {
            pool_.discard_after(source_index, 0);
            source_indexes_new |= bit(source_index);
        }
    }
    start_view(source_indexes_new);
    for (SourceProof& source_index : source_indexes_) {
        source_index.history.restart(watermarks_.commit_point.through);
    }
    if (same_view) {
        watermarks_.held = held;
        watermarks_.stable = std::max(watermarks_.stable, stable);
        hear_tally(holding);
    } else {
        log_.doubt_past();
    }
    log_.bound_tip(watermarks_.commit_point.through);
    log_.jump_to(checkpoint.position);
    records_.save_views(committed_state_, decision_);
    advance();
}

}  // namespace emberline::ordering
