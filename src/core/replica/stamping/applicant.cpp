#include "core/replica/stamping/applicant.h"

namespace emberline::ordering {

namespace {

using namespace std::chrono_literals;

// By strikes. One drop is no fault of the console's.
constexpr std::array<Duration, 5> admission_delays{0s, 0s, 5s, 15s, 30s};
constexpr Duration strikes_forgiven_after = 60s;
// A console that restarts again stalls nobody unless it was admitted in between.
constexpr Duration probation = 10s;
// By the times outbid. The first rival bid may be a dead boot's; a second one answers ours.
constexpr std::array<Duration, 5> bid_delays{0s, 2s, 5s, 15s, 30s};
constexpr unsigned live_rival_bids = 2;
// A plan that admits it may be under way.
constexpr Duration withdrawal_time = 5s;
// A region refills five minutes of the usual load in this.
constexpr Duration refill_awaited = 40s;
constexpr Stamp lag_max = 2s / stamp_tick;
// No command must expire for that wait.
constexpr Duration admission_time_max = 15s;

Duration delay(const std::array<Duration, 5>& delays, std::uint64_t times) {
    return delays[std::min<std::size_t>(times, delays.size() - 1)];
}

}  // namespace

Applicant::Applicant(const Common& common, const Saved& saved, Instant now)
    : common_(common), strikes_(saved.strikes) {
    serve_penalty(now);
    if (saved.committed_state.view.number == 0) {
        new_until_ = now + admission_delays.back();
    }
    if (saved.on_probation || common.view().source_index_of(common.self.node)) {
        probation_end_ = now + probation;
        common.records.save_probation(true);
    }
}

void Applicant::end_probation() {
    if (std::exchange(probation_end_, std::nullopt)) {
        common_.records.save_probation(false);
    }
}

void Applicant::serve_penalty(Instant now) {
    ask_at_ = now + delay(admission_delays, strikes_);
}

void Applicant::set_strikes(std::uint64_t strikes) {
    if (std::exchange(strikes_, strikes) != strikes) {
        common_.records.save_strikes(strikes);
    }
}

void Applicant::on_admitted() {
    end_probation();
    new_until_.reset();
    times_outbid_ = 0;
    admitted_.reset();
    strike();
}

// A boot may be admitted after it has died, so the strike is saved when it asks.
void Applicant::strike() {
    if (!std::exchange(has_struck_, true)) {
        set_strikes(strikes_ + 1);
    }
}

void Applicant::on_dropped(Instant now, bool by_choice) {
    has_struck_ = false;
    dropped_ = by_choice ? std::nullopt : std::optional{now};
    if (by_choice) {
        set_strikes(0);
    }
    serve_penalty(now);
}

bool Applicant::is_outbid() const {
    const auto request = common_.view_change.requests().find(common_.self.node);
    return request != common_.view_change.requests().end() && request->second.boot != common_.self.boot;
}

bool Applicant::has_live_rival() const {
    return times_outbid_ >= live_rival_bids;
}

void Applicant::bid(bool withdraws) {
    const auto rival = common_.view_change.requests().find(common_.self.node);
    const std::uint64_t bid = rival == common_.view_change.requests().end() ? 0 : rival->second.bid + 1;
    has_asked_as_new_ = new_until_ && common_.view().number > 0;
    common_.view_change.post(common_.self.node, Request{bid, common_.self.boot, probation_end_.has_value(),
                                                        has_asked_as_new_, withdraws});
}

// The order stands anyway, and through no fault of this console's.
void Applicant::pardon_after_power_cut(Instant now) {
    const Quorum frozen = common_.view_change.latest_round();
    if (frozen.rests_on_disks() && common_.view_change.is_view_frozen()) {
        set_strikes(0);
        has_struck_ = false;
        end_probation();
        ask_at_ = now;
    }
}

void Applicant::ask(Timers& timers, const OrderQueue& queue) {
    pardon_after_power_cut(timers.now());
    if (probation_end_ && (queue.queued() > 0 || timers.reached(*probation_end_))) {
        end_probation();
    }
    if (new_until_ && timers.reached(*new_until_)) {
        new_until_.reset();
        has_asked_ = has_asked_ && !has_asked_as_new_;
    }
    // While its last boot is still a source, its request tells the voters that they need not wait for that.
    if ((probation_end_ && !common_.view().source_index_of(common_.self.node)) || !timers.reached(ask_at_) ||
        common_.records.is_failing()) {
        return;
    }
    // The clock of a console that lags gets out slowly, and all would wait for it.
    const Watermarks& watermarks = common_.timeline.watermarks();
    const bool lags = watermarks.stable - watermarks.commit_point.through > lag_max &&
                      !common_.view_change.is_view_frozen();
    const Instant ready_at = lags ? Instant::max() : common_.refill_until;
    if (dropped_ && !queue.has_urgent() &&
        !timers.reached(std::min({ready_at, *dropped_ + refill_awaited,
                                  queue.next_expiry().value_or(Instant::max()) - admission_time_max}))) {
        return;
    }
    dropped_.reset();
    if (!has_asked_) {
        has_asked_ = true;
        if (common_.view().number > 0 && !probation_end_) {
            strike();
        }
        bid();
    } else if (outbid_.lasted(timers, is_outbid(), delay(bid_delays, times_outbid_))) {
        outbid_.reset();
        ++times_outbid_;
        bid();
    }
}

void Applicant::withdraw(Timers& timers) {
    if (std::exchange(has_asked_, false) && !is_outbid()) {
        bid(true);
        withdrawn_by_ = timers.now() + withdrawal_time + 4 * common_.stretch();
    }
    if (withdrawn_by_ && timers.reached(*withdrawn_by_)) {
        withdrawn_by_.reset();
    }
}

void Applicant::defend(Timers& timers) {
    pardon_after_power_cut(timers.now());
    if (strikes_ > 0 && admitted_.lasted(timers, true, strikes_forgiven_after)) {
        set_strikes(0);
    }
    if (is_outbid()) {
        bid();
    }
}

}  // namespace emberline::ordering
