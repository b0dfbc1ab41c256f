#include "core/replica/voting/evidence.h"

#include "core/base/backoff.h"

namespace emberline::ordering {

namespace {

using namespace std::chrono_literals;

// Waited out even if all have spoken: a view that the voters have forgotten may have admitted a new console.
constexpr Duration testimony_awaited = 10s;
// A console that is switched on by then must still join the radio, hear the promises, and be heard, over any
// number of lossy hops.
constexpr Duration silent_console_awaited = testimony_awaited + 15s;
// While no console is on, nobody has a command to send. Only one that was stable and undelivered has to wait.
constexpr Duration first_console_awaited = 60s;
// Messages that are known to exist are worth more patience, but their console may die before it sends them.
constexpr Duration messages_awaited = 30s;
// A checkpoint that is on its way takes some seconds for each hop.
constexpr Duration checkpoint_awaited = 90s;
constexpr int checkpoint_stretches = 40;
// The promises go out and the testimony comes back, over a radio that is starting cold, and perhaps the long
// way round a ring that the power cut has broken.
constexpr int testimony_stretches = 4;
// Time for a longer log, or a later view, to show.
constexpr int standing_crossings = 2;
// A quorum that takes longer over a round was cut apart meanwhile, or else the mesh is slow: so this doubles.
constexpr Backoff quorum_gap_max{.first = 8s, .longest = 5min};

}  // namespace

Evidence::Evidence(const Common& common) : common_(common) {}

Duration Evidence::longest_trip() const {
    return testimony_stretches * common_.stretch();
}

// A console that speaks in this view knows of no later one.
bool Evidence::has_every_console_spoken() const {
    const ViewChangeState& view_change = common_.view_change;
    const auto has_spoken = [&](NodeId console) {
        return common_.view().source_index_of(console) || view_change.requests().contains(console) ||
               view_change.barred().nodes.contains(console);
    };
    return view_change.testimonies().size() == common_.view().source_count() &&
           std::ranges::all_of(view_change.consoles(), has_spoken);
}

bool Evidence::has_steady_quorum(std::uint64_t round) const {
    const std::map<VoterIndex, BootId>& boots = wait_.value().boots;
    const auto is_steady = [&](VoterIndex voter_index, const Promise& promise) {
        const auto boot = boots.find(voter_index);
        return promise.ballot.round == round && boot != boots.end() && boot->second == promise.boot;
    };
    return common_.view_change.quorum_of(common_.view_change.promises(), is_steady).is_reached();
}

bool Evidence::allows_proposal(Ballot ballot) const {
    return is_complete_ && !needs_round_after(ballot) && has_steady_quorum(ballot.round);
}

void Evidence::follow_quorum(Timers& timers, Duration crossing) {
    const ViewChangeState& view_change = common_.view_change;
    const Quorum frozen = view_change.latest_round();
    const std::uint64_t round = view_change.latest_round_number();
    if (wait_ && wait_->no_quorum.lasted(timers, !has_steady_quorum(round),
                                         quorum_gap_max.least_after(quorum_gaps_) + 3 * common_.stretch())) {
        ++quorum_gaps_;
        wait_.reset();
    }
    // A boot that is merely slow has that same time, though another voter has answered in its place.
    const auto has_rebooted = [&](const auto& promise) {
        const auto boot = wait_->boots.find(promise.first);
        return boot != wait_->boots.end() && boot->second != promise.second.boot;
    };
    if (frozen.has_named_majority() ||
        (wait_ && wait_->other_boots.lasted(timers,
                                            frozen.is_reached() && !has_steady_quorum(round) &&
                                                std::ranges::any_of(view_change.promises(), has_rebooted),
                                            standing_crossings * crossing))) {
        wait_.reset();
    }
    if (!wait_ && frozen.rests_on_disks() && frozen.is_reached()) {
        wait_ = Wait{.since = timers.now(), .began_in = round};
        for (const auto& [voter_index, promise] : view_change.promises()) {
            wait_->boots[voter_index] = promise.boot;
        }
    }
}

bool Evidence::has_waited_for_consoles(Timers& timers, Instant since) {
    const ViewChangeState& view_change = common_.view_change;
    const bool have_all_spoken = has_every_console_spoken();
    if (common_.view().number == 0 && have_all_spoken) {
        return true;
    }
    const Duration trip = longest_trip();
    since += trip;
    if (!timers.reached(since + (have_all_spoken ? testimony_awaited : silent_console_awaited))) {
        return false;
    }
    return view_change.testimonies().size() == common_.view().source_count() || view_change.waived() ||
           (console_heard_ && timers.reached(*console_heard_ + testimony_awaited + trip)) ||
           timers.reached(since + first_console_awaited);
}

void Evidence::update(Timers& timers, Duration crossing) {
    const ViewChangeState& view_change = common_.view_change;
    Timeline& timeline = common_.timeline;
    if (const std::uint64_t messages = timeline.watermarks().commit_point.messages;
        std::exchange(messages_, messages) != messages) {
        moved_ = timers.now();
    }
    if (!console_heard_ && !(view_change.testimonies().empty() && view_change.requests().empty())) {
        console_heard_ = timers.now();
    }
    follow_quorum(timers, crossing);
    is_complete_ = false;
    if (!wait_) {
        return;
    }
    Wait& wait = *wait_;
    const bool all_arrived = std::ranges::all_of(view_change.testimonies(), [&](const auto& testimony) {
        return timeline.proven(testimony.first) >= testimony.second.last.clock;
    });
    const bool gives_up =
        wait.messages_missing.lasted(timers, !all_arrived, messages_awaited + longest_trip());
    const bool is_behind = view_change.knows_of_more_than(timeline.watermarks().commit_point.messages);
    const bool gives_up_checkpoint = wait.checkpoint_missing.lasted(
        timers, is_behind, checkpoint_awaited + checkpoint_stretches * common_.stretch());
    // Each further voter's answer makes the outcome surer, so those missing get the same time.
    const bool is_everyone = view_change.promises().size() == view_change.view().voters.size();
    const Instant stood_from = is_everyone ? moved_ : std::max(moved_, wait.since);
    is_complete_ = has_waited_for_consoles(timers, wait.since) && (all_arrived || gives_up) &&
                   (!is_behind || gives_up_checkpoint) &&
                   timers.reached(stood_from + standing_crossings * crossing);
    if (is_complete_ && !wait.ended_in) {
        wait.ended_in = view_change.latest_round_number();
    }
}

}  // namespace emberline::ordering
