#include "core/order/announcer.h"

namespace emberline::ordering {

namespace {
// With no console in reach, the acceptances are left this long to settle on the voters' disks.
constexpr Duration console_awaited = std::chrono::seconds{10};
}  // namespace

void Announcer::start_view() {
    saved_ = {};
    write_.reset();
    unannounced_.reset();
}

void Announcer::save_proposal() {
    if (has_finished_write()) {
        write_.reset();
        common_.view_change.post(no_node, Acceptance{saved_});
    }
    const std::optional<Proposal>& proposal = common_.view_change.proposal();
    if (!write_ && proposal && proposal->ballot > saved_) {
        saved_ = proposal->ballot;
        write_ = common_.records.save_proposal(*proposal);
    }
}

void Announcer::step(Timers& timers) {
    ViewChangeState& view_change = common_.view_change;
    const bool needs_console = !common_.view().sources.empty();
    if (role_ == Role::console && needs_console) {
        save_proposal();
    }
    const std::optional<Proposal>& chosen = view_change.chosen();
    // Every later proposal repeats the chosen one.
    if (chosen && !view_change.decision() &&
        (!needs_console || view_change.saved_by_console() >= chosen->ballot ||
         unannounced_.lasted(timers, true, console_awaited))) {
        view_change.post(chosen->decision);
    }
}

}  // namespace emberline::ordering
