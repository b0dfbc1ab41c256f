#include "core/replica/order/diagnosis.h"

#include "core/replica/seats/agenda.h"

namespace emberline::ordering {

namespace {
// Shorter waits are the normal course of a command.
constexpr Duration pause_min = std::chrono::seconds{3};
// By then every voter that runs has frozen, to drop a silent source or to seat a restarted voter.
constexpr Duration freeze_time_max = std::chrono::seconds{40};
// And by then it has followed a new round.
constexpr Duration follow_time_max = std::chrono::seconds{10};

std::vector<NodeId> voters_in(const View& view, VoterSet voter_indexes) {
    std::vector<NodeId> nodes;
    for (VoterIndex voter_index = 0; voter_index < view.voter_index_count(); ++voter_index) {
        if ((voter_indexes & bit(voter_index)) != 0) {
            nodes.push_back(view.voters[voter_index].node);
        }
    }
    return nodes;
}

// Running voters would end the view for some console's request.
bool is_answer_owed(const ViewChangeState& view_change) {
    return !view_change.requests().empty() &&
           (contested_source_indexes(view_change) != 0 || !next_change(view_change, 0).joined.empty());
}

VoterSet voters_where(const View& view, const auto& holds) {
    VoterSet voter_indexes = 0;
    for (VoterIndex voter_index = 0; voter_index < view.voter_index_count(); ++voter_index) {
        voter_indexes |= holds(voter_index) ? bit(voter_index) : 0;
    }
    return voter_indexes;
}
}  // namespace

// A message, the clocks and the votes each cross the field.
Duration Diagnosis::delay() const {
    return std::max(delay_, 3 * common_.stretch());
}

bool Diagnosis::is_waiting() const {
    const View& view = common_.view();
    return common_.timeline.backlog() > 0 || view.number == 0 || common_.view_change.is_view_frozen();
}

void Diagnosis::update(Instant now) {
    const std::uint64_t messages = common_.timeline.watermarks().commit_point.messages;
    const bool moved = std::exchange(messages_, messages) != messages;
    if (!std::exchange(was_waiting_, is_waiting()) || moved) {
        waiting_since_ = now;
    }
    const std::uint64_t round = common_.view_change.latest_round_number();
    if (round != round_) {
        // A round that ended sooner may not have reached every voter.
        round_before_ = round < round_ ? 0 : round_owed(now);
        round_ = round;
        round_since_ = now;
    }
    for (const auto& [voter_index, promise] : common_.view_change.promises()) {
        const std::pair times{common_.view().number, common_.view_change.times_heard(voter_index)};
        if (Heard& heard = heard_.at(voter_index); heard.times != times) {
            heard = {times, now};
        }
    }
    const bool is_new_view = std::exchange(view_, common_.view().number) != common_.view().number;
    if (round == 0 && !is_answer_owed(common_.view_change)) {
        end_due_since_.reset();
    } else if (moved || is_new_view || !end_due_since_) {
        end_due_since_ = now;
    }
}

// The newest round that every running voter has had time to follow.
std::uint64_t Diagnosis::round_owed(Instant now) const {
    return now >= round_since_ + follow_time_max + 3 * common_.stretch() ? round_ : round_before_;
}

// A promise outlives the boot that made it.
VoterSet Diagnosis::unanswered(Instant now) const {
    const std::map<VoterIndex, Promise>& promises = common_.view_change.promises();
    const std::uint64_t owed = round_owed(now);
    return voters_where(common_.view(), [&](VoterIndex voter_index) {
        const auto promise = promises.find(voter_index);
        return promise == promises.end() || promise->second.ballot.round < owed ||
               now >= heard_.at(voter_index).last + life_sign_awaited + common_.stretch();
    });
}

VoterSet Diagnosis::explain_pause(Instant now, OrderStatus& status) const {
    const View& view = common_.view();
    const Timeline& timeline = common_.timeline;
    const Watermarks& watermarks = timeline.watermarks();
    const Stamp first = timeline.pool().first_stamp().value_or(watermarks.holding.through + 1);
    if (view.number == 0) {
        status.pause = Pause::founding;
        return unanswered(now);
    }
    // Voters with the same gap keep silent, however sound they are.
    if (common_.log.first_missing()) {
        status.pause = Pause::catching_up;
        return 0;
    }
    if (common_.view_change.is_view_frozen()) {
        status.pause = Pause::changing_view;
        return unanswered(now);
    }
    if (timeline.has_reached_view() && first <= watermarks.holding.through) {
        status.pause = Pause::voters;
        return unanswered(now) & voters_where(view, [&](VoterIndex voter_index) {
                   return watermarks.held[voter_index] < first;
               });
    }
    for (std::size_t source_index = 0; source_index < view.sources.size(); ++source_index) {
        if (view.has_source(source_index) && watermarks.sources[source_index].clock < first &&
            watermarks.stable < first) {
            status.waiting_for.push_back(view.sources[source_index].member.node);
        }
    }
    status.pause = status.waiting_for.empty() ? Pause::catching_up : Pause::sources;
    if ((status.pause == Pause::sources || end_due_since_) && timeline.has_reached_view() &&
        now >= status.paused_since.value() + delay() + freeze_time_max) {
        status.pause = Pause::voters;
        return unanswered(now);
    }
    return 0;
}

void Diagnosis::count_voters(Instant now, VoterSet awaited, OrderStatus& status) const {
    const View& view = common_.view();
    const ViewChangeState& view_change = common_.view_change;
    Timers timers{now};
    const VoterSet suspected =
        common_.voter_watch.lost(timers, common_.timeline.watermarks()) | common_.seats.missing(now);
    VoterSet lost = awaited | (suspected & unanswered(now));
    // A voter that nothing is known of is none to spare, but no proof that the quorum is lost either.
    status.voters_to_spare = std::min(
        spare_voters(view_change, common_.self, lost),
        std::max(spare_voters(view_change, common_.self, lost | (common_.seats.unknown() & unanswered(now))),
                 0));
    if (status.pause == Pause::changing_view && status.voters_to_spare < 0) {
        status.pause = Pause::voters;
    }
    if (status.pause == Pause::voters && status.voters_to_spare < 0) {
        const VoterSet wiped = ~awaited & voters_where(view, [&](VoterIndex voter_index) {
            const auto promise = view_change.promises().find(voter_index);
            return promise != view_change.promises().end() && promise->second.memory == Memory::blank;
        });
        status.voters_wiped = voters_in(view, wiped);
        awaited |= wiped;
        lost |= wiped;
    }
    if (status.pause != Pause::sources) {
        status.waiting_for = voters_in(view, awaited);
    }
    const std::optional<VoterIndex> own = view.voter_index_of(common_.self.node);
    const auto is_another = [&](NodeId console) {
        return console != common_.self.node && !view_change.barred().nodes.contains(console);
    };
    status.is_vote_needed =
        own && (view.voters.size() > 1 || std::ranges::any_of(view_change.consoles(), is_another)) &&
        std::cmp_less(std::popcount(common_.seats.staying() & ~lost & ~bit(*own)), view.majority());
    status.voters_lived = common_.seats.oldest_sign(lost);
    if (view.number > 0) {
        status.voters_lost = voters_in(view, lost);
    }
}

OrderStatus Diagnosis::status(Instant now, SourceState admission) const {
    const View& view = common_.view();
    OrderStatus status{.view = view.number,
                       .view_name = view.name,
                       .voter = std::ranges::count(view.voters, common_.self) > 0,
                       .admission = admission};
    std::ranges::transform(view.voters, std::back_inserter(status.voters), &Member::node);
    std::ranges::remove_copy(common_.timeline.membership().source_indexes, std::back_inserter(status.sources),
                             no_node);
    if (is_waiting() && (view.number == 0 || now >= waiting_since_ + delay() + pause_min)) {
        status.paused_since = waiting_since_;
    } else if (end_due_since_ && now >= *end_due_since_ + delay() + freeze_time_max) {
        status.paused_since = end_due_since_;
    }
    count_voters(now, status.paused_since ? explain_pause(now, status) : 0, status);
    status.go_on_serial = common_.view_change.go_on_serial();
    if (admission == SourceState::asking && view.source_count() == consoles_max &&
        !view.source_index_of(common_.self.node)) {
        status.alarms.push_back(Alarm::no_free_source_index);
    }
    if (common_.timeline.has_forked() || common_.view_change.has_conflict()) {
        status.alarms.push_back(Alarm::views_conflict);
    }
    return status;
}

}  // namespace emberline::ordering
