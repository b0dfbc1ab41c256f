#include "core/replica/stamping/planner.h"

#include "core/replica/seats/agenda.h"
#include "core/replica/view/codec.h"
#include "core/replica/view/pulse.h"

namespace emberline::ordering {

namespace {

using namespace std::chrono_literals;

// Consoles that start together should share one plan.
constexpr Duration gather_time = 1s;
// So should volunteers, who are in no hurry unless a voter is lost.
constexpr Duration move_gather_time = 3s;
// Voters burn one after another, so the pulse quickens for a while after one is replaced.
constexpr Duration alert_pulse_gap = 12s;
constexpr Duration alert_time = 3min;

}  // namespace

void Planner::start_view() {
    planned_ = leaving_ = plan_due_ = false;
    change_due_.reset();
    roll_call_.start_view();
}

void Planner::step(Timers& timers, bool signing_off) {
    const Timeline& timeline = common_.timeline;
    const ViewChangeState& view_change = common_.view_change;
    const Duration turn = turn_of_source(common_.view(), source_index_, common_.stretch());
    roll_call_.step(timers, turn);
    const bool may_plan =
        !planned_ && !timeline.first_plan() && timeline.has_reached_view() && !view_change.is_view_frozen();
    const bool moves_only = view_change.requests().empty() && view_change.promises().empty() &&
                            silent_voter_indexes(view_change) == 0;
    // A source with a slow card stamps seconds ahead, which no other can see. So that a console which asks to
    // join does not depend on one card, the second source shares the first one's turn.
    const Duration plan_turn =
        view_change.requests().empty() ? turn : std::max(turn - turn_time - common_.stretch(), Duration{});
    const bool due = change_due_.lasted(timers, is_change_due(view_change),
                                        (moves_only ? move_gather_time : gather_time) + plan_turn);
    plan_due_ = may_plan && roll_call_.is_over() && (due || signing_off);
    if (plan_due_ && silent_voter_indexes(view_change) != 0 && !view_change.ranked_volunteers().empty()) {
        alert_until_ = timers.now() + alert_time;
    }

    const std::uint64_t messages = timeline.watermarks().commit_point.messages;
    const bool idle = std::exchange(messages_seen_, messages) == messages && timeline.backlog() == 0;
    if (!idle) {
        idle_.reset();
    }
    const Duration gap = timers.now() < alert_until_ ? alert_pulse_gap : pulse_gap;
    pulse_due_ = idle_.lasted(timers, timeline.backlog() == 0, gap + turn);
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
