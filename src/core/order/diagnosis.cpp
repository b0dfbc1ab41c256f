#include "core/order/diagnosis.h"

#include "core/order/agenda.h"

namespace emberline::ordering {

namespace {
// Shorter waits are the normal course of a command.
constexpr Duration pause_min = std::chrono::seconds{3};
}  // namespace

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
}

void Diagnosis::explain_pause(OrderStatus& status) const {
    const View& view = common_.view();
    const Timeline& timeline = common_.timeline;
    const Watermarks& watermarks = timeline.watermarks();
    const Stamp first = timeline.pool().first_stamp().value_or(watermarks.holding.through + 1);
    const auto wait_for_voters = [&](Pause pause, auto is_missing) {
        status.pause = pause;
        for (VoterIndex voter_index = 0; voter_index < view.voter_index_count(); ++voter_index) {
            if (is_missing(voter_index)) {
                status.waiting_for.push_back(view.voters[voter_index].node);
            }
        }
    };
    if (view.number == 0 || common_.view_change.is_view_frozen()) {
        wait_for_voters(
            view.number == 0 ? Pause::founding : Pause::changing_view,
            [&](VoterIndex voter_index) { return !common_.view_change.promises().contains(voter_index); });
    } else if (timeline.has_reached_view() && first <= watermarks.holding.through) {
        wait_for_voters(Pause::voters,
                        [&](VoterIndex voter_index) { return watermarks.held[voter_index] < first; });
    } else {
        for (std::size_t source_index = 0; source_index < view.sources.size(); ++source_index) {
            if (view.has_source(source_index) && watermarks.sources[source_index].clock < first &&
                watermarks.stable < first) {
                status.waiting_for.push_back(view.sources[source_index].member.node);
            }
        }
        status.pause = status.waiting_for.empty() ? Pause::catching_up : Pause::sources;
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
    if (is_waiting() && (view.number == 0 || now >= waiting_since_ + delay_ + pause_min)) {
        status.paused_since = waiting_since_;
        explain_pause(status);
    }

    Timers timers{now};
    const VoterSet lost = common_.voter_watch.lost(timers, common_.timeline.watermarks());
    for (VoterIndex voter_index = 0; voter_index < view.voter_index_count(); ++voter_index) {
        const bool unconfirming = status.pause == Pause::voters || status.pause == Pause::changing_view;
        const bool awaited =
            unconfirming && std::ranges::count(status.waiting_for, view.voters[voter_index].node) > 0;
        if (awaited ||
            ((lost & bit(voter_index)) != 0 && !common_.view_change.promises().contains(voter_index))) {
            status.voters_lost.push_back(view.voters[voter_index].node);
        }
    }
    status.voters_to_spare = spare_voters(common_.view_change, status.voters_lost);
    if (status.pause == Pause::changing_view && status.voters_to_spare < 0) {
        status.pause = Pause::voters;
    }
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
