#include "core/replica/stamping/console_role.h"

#include "core/replica/seats/agenda.h"
#include "core/replica/seats/seats.h"
#include "core/replica/view/pulse.h"

namespace emberline::ordering {

ConsoleRole::ConsoleRole(const Common& common, OrderQueue& queue, const Saved& saved, Instant now)
    : common_(common), queue_(queue), applicant_(common, saved, now), recovery_reporter_(common) {}

void ConsoleRole::observe_clock(Instant now, Stamp mesh_time) {
    if (clock_ != nullptr) {
        clock_->observe(now, mesh_time);
    }
}

void ConsoleRole::start_view(Instant now) {
    const View& view = common_.view();
    if (source_ && !source_->stamper.survives_in(view)) {
        source_->stamper.drop(now, view_);
        source_.reset();
        applicant_.on_dropped(now, signed_off_);
    }
    const std::optional<SourceIndex> source_index = view.source_index_of(common_.self.node);
    if (source_) {
        source_->planner.start_view();
    } else if (source_index && view.sources[*source_index].member == common_.self) {
        source_.emplace(common_, queue_, disk_, *source_index, applicant_.keeps_failing());
        applicant_.on_admitted();
    }
    applicant_.start_view();
    recovery_reporter_.start_view();
    view_ = view.number;
    call_ends_.reset();
    offer_heeded_until_.reset();
}

void ConsoleRole::leave(Instant now) {
    if (source_) {
        source_->stamper.drop(now, view_);
        source_.reset();
    }
}

void ConsoleRole::step(Timers& timers, Stamp mesh_time, std::vector<Message>& released) {
    disk_.update(timers, common_.view().source_count() > 1 || !source_);
    follow_own_offer(timers);
    if (source_) {
        has_called_voters_ = false;
        applicant_.defend(timers);
        deny_absence(mesh_time);
        announce_step();
        source_->stamper.step(timers, mesh_time, released);
        source_->planner.step(timers, signed_off_);
        if (const std::optional<Watermark> last = source_->stamper.closing_watermark()) {
            recovery_reporter_.step_running(*last);
        }
        return;
    }
    recovery_reporter_.step_restarted();
    if (signed_off_) {
        applicant_.withdraw(timers);
        call_voters(timers);
    } else {
        has_called_voters_ = false;
        applicant_.ask(timers, queue_);
    }
}

void ConsoleRole::deny_absence(Stamp mesh_time) {
    ViewChangeState& view_change = common_.view_change;
    for (const auto& [source_index, absence] : view_change.absences()) {
        if (!absence.is_denied && common_.view().sources[source_index].member == common_.self) {
            view_change.post(common_.self.node,
                             Absence{.since = std::max(mesh_time, absence.since), .is_denied = true});
        }
    }
}

// An offer cannot be taken back, and a plan that heeds it may be on its way for a while after it has lapsed.
void ConsoleRole::follow_own_offer(Timers& timers) {
    const ViewChangeState& view_change = common_.view_change;
    if (const auto offer = view_change.offers().find(common_.self.node);
        offer != view_change.offers().end() && view_change.is_fresh(offer->second)) {
        offer_heeded_until_ = timers.now() + 2 * call_time(common_.stretch());
        if (signed_off_) {
            timers.wake_at(timers.now() + call_time(common_.stretch()));
        }
    } else if (signed_off_ && offer_heeded_until_ && timers.reached(*offer_heeded_until_)) {
        offer_heeded_until_.reset();
    }
}

bool ConsoleRole::may_yet_be_seated() const {
    const std::optional<Proposal>& proposal = common_.view_change.proposal();
    const auto is_own = [&](const Seating& seating) { return seating.member.node == common_.self.node; };
    return !common_.view().voter_index_of(common_.self.node) &&
           (offer_heeded_until_ ||
            (proposal && std::ranges::any_of(proposal->decision.change.seated, is_own)));
}

// Whether it may be switched off depends on which other voters run, and an idle mesh is slow to tell.
bool ConsoleRole::must_call_voters() const {
    const View& view = common_.view();
    return !has_called_voters_ && view.number > 0 && view.voters.size() > 1 &&
           view.voter_index_of(common_.self.node);
}

void ConsoleRole::call_voters(Timers& timers) {
    if (!must_call_voters()) {
        return;
    }
    ViewChangeState& view_change = common_.view_change;
    if (!call_ends_) {
        const View& view = common_.view();
        call_ends_ = timers.now() + call_time(common_.stretch());
        view_change.post(Call{
            view_change.call().number + 1,
            static_cast<VoterSet>(view.all_voters() & ~bit(view.voter_index_of(common_.self.node).value()))});
    }
    if (silent_voter_indexes(view_change) == 0 || timers.reached(*call_ends_)) {
        has_called_voters_ = true;
        call_ends_.reset();
    }
}

bool ConsoleRole::is_open() const {
    return source_ && !recovery_reporter_.is_source_closed() && !source_->planner.is_leaving();
}

bool ConsoleRole::owes_announcement() const {
    return clock_ != nullptr && clock_->is_settled() && source_->announced != clock_->name();
}

ClockAnnouncement ConsoleRole::take_announcement() {
    clock_->coin();
    source_->announced = clock_->name();
    source_->steps = clock_->steps();
    return clock_->announcement();
}

// It cannot wait for room. The watermark is about to follow the step, and would pass for the old clock's.
void ConsoleRole::announce_step() {
    if (source_->announced && source_->steps != clock_->steps() && is_open()) {
        source_->stamper.announce(take_announcement());
    }
}

bool ConsoleRole::has_command(Stamp mesh_time) const {
    return !signed_off_ && queue_.has_next() && !common_.is_salvage_full &&
           (clock_ == nullptr || clock_->is_settled()) && !source_->stamper.is_order_stalled() &&
           !source_->stamper.is_far_ahead_of(mesh_time);
}

// A stamp in its head start would put every clock ahead, so an announcement waits unless a command does that.
bool ConsoleRole::can_stamp(Stamp mesh_time) const {
    return is_open() && source_->stamper.has_room() &&
           (source_->planner.has_control() || has_command(mesh_time) ||
            (owes_announcement() && !source_->stamper.is_in_head_start(mesh_time)));
}

void ConsoleRole::stamp_one(Instant now, Stamp mesh_time) {
    if (!can_stamp(mesh_time)) {
        return;
    }
    if (source_->planner.has_control()) {
        source_->stamper.stamp_control(now, source_->planner.take_control(signed_off_));
        return;
    }
    if (owes_announcement()) {
        source_->stamper.stamp_control(now, announcing_pulse(take_announcement()));
    }
    if (source_->stamper.has_room() && has_command(mesh_time)) {
        source_->stamper.stamp_command(now, mesh_time);
    }
}

SourceState ConsoleRole::admission() const {
    if (signed_off_) {
        return source_ || applicant_.may_yet_be_admitted() || may_yet_be_seated() || must_call_voters()
                   ? SourceState::signing_off
                   : SourceState::signed_off;
    }
    return source_ ? SourceState::admitted : SourceState::asking;
}

}  // namespace emberline::ordering
