#include "core/order/announcer.h"

namespace emberline::ordering {

namespace {
// With no console in reach, the acceptances are left this long to settle on the voters' disks.
constexpr Duration console_awaited = std::chrono::seconds{10};
}  // namespace

void Announcer::start_view() {
    write_.reset();
    unannounced_.reset();
}

void Announcer::step(Timers& timers) {
    ViewChangeState& view_change = common_.view_change;
    const std::optional<Decision>& chosen = view_change.chosen();
    if (!chosen || view_change.decision()) {
        write_.reset();
        return;
    }
    // A source that plans its own drop stamps nothing after the plan.
    const auto& plan = common_.timeline.first_plan();
    const bool is_planned =
        chosen->ends.empty() && plan && plan->stamp == cut_of(common_.view(), *chosen).through;
    if (chosen->change.dropped == 0 || is_planned || has_finished_write() ||
        unannounced_.lasted(timers, true, console_awaited)) {
        write_.reset();
        view_change.post(*chosen);
    } else if (role_ == Role::console && !write_) {
        write_ = common_.records.save_chosen(*chosen);
    }
}

}  // namespace emberline::ordering
