#include "core/order/planner.h"

#include "core/order/agenda.h"
#include "core/order/codec.h"

namespace emberline::ordering {

namespace {

using namespace std::chrono_literals;

// Consoles that start together should share one plan.
constexpr Duration gather_time = 1s;
// So should volunteers, who are in no hurry unless a voter is lost.
constexpr Duration move_gather_time = 3s;
// Time for one source's message or call to reach the next in line.
constexpr Duration turn_time = 3s;
// A lost voter shows at the second pulse that it misses. A pulse costs about two frames a node.
constexpr Duration pulse_gap = 50s;
// Time for a called voter to answer before it is replaced.
constexpr Duration answer_time = 4s;
// A voter that answers but stays behind must not cause a stream of calls.
constexpr Duration call_gap = 30s;
constexpr Duration call_gap_amid_losses = 5s;

}  // namespace

void Planner::start_view() {
    planned_ = leaving_ = plan_due_ = false;
    change_due_.reset();
    voters_lost_.reset();
}

Duration Planner::turn() const {
    Duration wait{};
    for (std::size_t source_index = 0; source_index < source_index_; ++source_index) {
        wait += common_.view().has_source(source_index) ? turn_time : Duration{};
    }
    return wait;
}

void Planner::step(Timers& timers, bool signing_off) {
    const Timeline& timeline = common_.timeline;
    const ViewChangeState& view_change = common_.view_change;
    if (std::exchange(call_seen_, view_change.call().number) != view_change.call().number) {
        call_standing_.reset();
    }
    const bool answered =
        silent_voter_indexes(view_change) == 0 || call_standing_.lasted(timers, true, answer_time);
    const bool may_plan =
        !planned_ && !timeline.first_plan() && timeline.has_reached_view() && !view_change.is_view_frozen();
    const bool moves_only = view_change.requests().empty() && view_change.promises().empty() &&
                            silent_voter_indexes(view_change) == 0;
    const bool due = change_due_.lasted(timers, is_change_due(view_change),
                                        (moves_only ? move_gather_time : gather_time) + turn());
    plan_due_ = may_plan && answered && (due || signing_off);

    const std::uint64_t messages = timeline.watermarks().commit_point.messages;
    const bool idle = std::exchange(messages_seen_, messages) == messages && timeline.backlog() == 0;
    if (!idle) {
        idle_.reset();
    }
    pulse_due_ = idle_.lasted(timers, timeline.backlog() == 0, pulse_gap + turn());
    call_lost_voters(timers);
}

void Planner::call_lost_voters(Timers& timers) {
    ViewChangeState& view_change = common_.view_change;

    VoterSet unfrozen = ~VoterSet{0};
    for (const auto& [voter_index, promise] : view_change.promises()) {
        unfrozen &= ~bit(voter_index);
    }
    const Watermarks& watermarks = common_.timeline.watermarks();
    const VoterSet uncalled =
        common_.voter_watch.lost(timers, watermarks) & unfrozen & ~silent_voter_indexes(view_change);
    Duration gap{};
    if ((uncalled & ~view_change.call().voter_indexes) == 0) {
        gap = silent_voter_indexes(view_change) == 0 ? call_gap : call_gap_amid_losses;
    }
    if (voters_lost_.lasted(timers, uncalled != 0, turn() + gap)) {
        voters_lost_.reset();
        // Voters burn together, and asking the doubtful ones too costs only their answers.
        const VoterSet voter_indexes = common_.voter_watch.late(timers, watermarks) & unfrozen;
        view_change.post(Call{view_change.call().number + 1, voter_indexes});
    }
}

Bytes Planner::take_control(bool signing_off) {
    std::optional<Plan> plan;
    if (plan_due_) {
        plan = Plan{common_.view().number,
                    next_change(common_.view_change, signing_off ? bit(source_index_) : 0)};
        planned_ = true;
        leaving_ = signing_off;
    }
    plan_due_ = pulse_due_ = pulse_asked_ = false;
    idle_.reset();
    return encode(plan);
}

}  // namespace emberline::ordering
