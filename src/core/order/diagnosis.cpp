#include "core/order/diagnosis.h"

namespace emberline::ordering {

namespace {
// Shorter waits are the normal course of a command.
constexpr Duration pause_min = std::chrono::seconds{3};
constexpr Duration cut_off_silence = std::chrono::seconds{5};
}  // namespace

bool Diagnosis::is_waiting() const {
    const View& view = common_.view();
    return common_.timeline.backlog() > 0 || view.number == 0 || common_.board.is_view_frozen();
}

void Diagnosis::update(Instant now) {
    const std::uint64_t parcels = common_.timeline.marks().frontier.parcels;
    const bool moved = std::exchange(parcels_, parcels) != parcels;
    if (!std::exchange(was_waiting_, is_waiting()) || moved) {
        waiting_since_ = now;
    }
}

void Diagnosis::explain_pause(OrderStatus& status) const {
    const View& view = common_.view();
    const Timeline& timeline = common_.timeline;
    const Marks& marks = timeline.marks();
    const Stamp first = timeline.pool().first_stamp().value_or(marks.holding.through + 1);
    const auto wait_for_voters = [&](Pause pause, auto is_missing) {
        status.pause = pause;
        for (Seat seat = 0; seat < view.seat_count(); ++seat) {
            if (is_missing(seat)) {
                status.waiting_for.push_back(view.voters[seat].node);
            }
        }
    };
    if (view.number == 0 || common_.board.is_view_frozen()) {
        wait_for_voters(view.number == 0 ? Pause::founding : Pause::changing_view,
                        [&](Seat seat) { return !common_.board.promises().contains(seat); });
    } else if (timeline.has_reached_view() && first <= marks.holding.through) {
        wait_for_voters(Pause::voters, [&](Seat seat) { return marks.held[seat] < first; });
    } else {
        for (std::size_t lane = 0; lane < view.sources.size(); ++lane) {
            if (view.has_source(lane) && marks.sources[lane].clock < first && marks.stable < first) {
                status.waiting_for.push_back(view.sources[lane].member.node);
            }
        }
        status.pause = status.waiting_for.empty() ? Pause::catching_up : Pause::sources;
    }
}

OrderStatus Diagnosis::status(Instant now, SourceState admission) const {
    const View& view = common_.view();
    OrderStatus status{.view = view.number,
                       .voters = common_.timeline.lineup().seats,
                       .voter = std::ranges::count(view.voters, common_.self) > 0,
                       .admission = admission};
    std::ranges::remove_copy(common_.timeline.lineup().lanes, std::back_inserter(status.sources), no_node);
    if (is_waiting() && (view.number == 0 || now >= waiting_since_ + pause_min)) {
        status.paused_since = waiting_since_;
        explain_pause(status);
    }
    const bool needs_mesh =
        admission == SourceState::asking || (admission != SourceState::not_a_console && status.paused_since);
    status.cut_off = needs_mesh && now >= last_news_ + cut_off_silence;

    Timers timers{now};
    const SeatSet lost = common_.voter_watch.lost(timers, common_.timeline.marks());
    for (Seat seat = 0; seat < view.seat_count(); ++seat) {
        const bool unconfirming = status.pause == Pause::voters || status.pause == Pause::changing_view;
        const bool awaited =
            unconfirming && std::ranges::count(status.waiting_for, view.voters[seat].node) > 0;
        if (awaited || ((lost & bit(seat)) != 0 && !common_.board.promises().contains(seat))) {
            status.voters_lost.push_back(view.voters[seat].node);
        }
    }
    status.voters_to_spare =
        static_cast<int>(view.voters.size() - status.voters_lost.size()) - static_cast<int>(view.majority());
    if (admission == SourceState::asking && view.source_count() == consoles_max &&
        !view.lane_of(common_.self.node)) {
        status.alarms.push_back(Alarm::no_free_lane);
    }
    if (common_.timeline.has_forked() || common_.board.has_conflict()) {
        status.alarms.push_back(Alarm::views_conflict);
    }
    return status;
}

}  // namespace emberline::ordering
