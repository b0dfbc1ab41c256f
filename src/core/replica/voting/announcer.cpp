#include "core/replica/voting/announcer.h"

namespace emberline::ordering {

namespace {
// With no console in reach, the acceptances are left this long to settle on the voters' disks.
constexpr Duration console_awaited = std::chrono::seconds{10};
constexpr int console_awaited_stretches = 6;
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

// Voters whose cards had lost a console's order too would not wait for its testimony. It may itself have had
// that order for long, so it leaves this to the others.
bool Announcer::are_orders_settled(Timers& timers, const Decision& decision) const {
    return std::ranges::all_of(decision.change.joined, [&](const Member& joined) {
        if (common_.credentials.consoles.contains(joined.node)) {
            return true;
        }
        const auto added = added_at_.find(joined.node);
        return added != added_at_.end() && joined.node != common_.self.node &&
               timers.reached(added->second + console_awaited + 2 * common_.stretch());
    });
}

void Announcer::step(Timers& timers) {
    ViewChangeState& view_change = common_.view_change;
    const bool needs_console = !common_.view().sources.empty();
    if (role_ == Role::console && needs_console) {
        save_proposal();
    }
    for (const NodeId console : view_change.barred().added_consoles) {
        added_at_.try_emplace(console, timers.now());
    }
    const std::optional<Proposal>& chosen = view_change.chosen();
    if (!chosen || view_change.decision()) {
        unannounced_.reset();
        return;
    }
    // Every later proposal repeats the chosen one.
    const bool is_saved = !needs_console || view_change.saved_by_console() >= chosen->ballot;
    if ((is_saved && are_orders_settled(timers, chosen->decision)) ||
        unannounced_.lasted(timers, true, console_awaited + console_awaited_stretches * common_.stretch())) {
        view_change.post(chosen->decision);
    }
}

}  // namespace emberline::ordering
