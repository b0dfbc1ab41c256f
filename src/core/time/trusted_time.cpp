#include "core/time/trusted_time.h"

#include <algorithm>
#include <utility>

namespace emberline {

namespace {
// Above what clocks drift apart by in hours of isolation.
constexpr Stamp break_min = std::chrono::seconds{1} / stamp_tick;
// Time for several hellos that ask after an earlier run. In a field that was off, nobody knows of one.
constexpr Stamp asking_min = std::chrono::seconds{10} / stamp_tick;
constexpr Stamp asking_max = std::chrono::seconds{30} / stamp_tick;  // if no neighbour with trust is heard
constexpr std::size_t earlier_runs_max = 16;
constexpr Stamp repair_max = std::chrono::seconds{10} / stamp_tick;     // to learn what neighbours know
constexpr Stamp proof_max = std::chrono::seconds{20} / stamp_tick;      // for two pulses that it asks for
constexpr Stamp standing_max = std::chrono::seconds{100} / stamp_tick;  // two idle pulses
}  // namespace

Stamp TrustedTime::leap_to(Instant now, Stamp mesh_time) const {
    return mesh_time - observed_time_ - (now - observed_) / stamp_tick;
}

// A leap shows that the time trusted so far had stood still somewhere.
void TrustedTime::observe(Instant now, Stamp mesh_time, Stamp ordered_max) {
    const Stamp leap = first_ ? leap_to(now, mesh_time) : 0;
    if (leap > time_leap_min) {
        begin_run(mesh_time);
        first_ = mesh_time;
        if (gap_) {
            gap_->unbroken.reset();
        }
    }
    // The node that brings this time may have missed that break, and the power cut since would hide it.
    const bool has_stood_since_break = known_break() > 0 && vouched_from_ >= known_break();
    if (leap > break_min) {
        own_break_ = mesh_time;
        hear_break(std::min(mesh_time, ordered_max));
        hear_landing(ordered_max > 0 ? mesh_time : 0);
    }
    observed_ = now;
    observed_time_ = mesh_time;
    if (leap > time_leap_min && has_stood_since_break) {
        give_up();  // so it warns that node, as a boot would
    }
}

// What comes later may be from the time that this one lagged behind. What is in order already is not.
void TrustedTime::end_run() {
    if (const Stamp sure = unseen_ ? unseen_->after : commit_point_; unbroken_ && sure > *unbroken_) {
        if (earlier_runs_.size() == earlier_runs_max) {
            earlier_runs_.erase(earlier_runs_.begin() + 1);  // the first still bounds its stamps
        }
        earlier_runs_.push_back({*unbroken_, sure});
    }
    sighting_.reset();
}

void TrustedTime::begin_run(Stamp mesh_time) {
    end_run();
    unbroken_ = mesh_time;
    question_ = Question{mesh_time};
}

void TrustedTime::hear_trusted_boot(BootId boot, Stamp unbroken) {
    if (!gap_ || boot != gap_->witness) {
        return;
    }
    if (unbroken <= gap_->stamps.after) {
        gap_.reset();
        unseen_.reset();
    } else {
        gap_->stamps.through = std::min(gap_->stamps.through, unbroken);
    }
}

void TrustedTime::vouch_by_lasting_voters() {
    if (!gap_ || !gap_->unbroken) {
        return;
    }
    if (!unseen_ && seen_live_ > gap_->stamps.after) {
        trust(*gap_->unbroken);
        gap_.reset();
        question_.reset();
    } else if (unseen_ && commit_point_ > unseen_->through && !gap_->passed_at) {
        gap_->passed_at = observed_time_;
    }
}

void TrustedTime::vouch(Stamp unbroken) {
    unbroken = std::max(unbroken, gap_end());
    if (!unbroken_ || unbroken < *unbroken_ - break_min) {
        question_.reset();
        settled_at_ = unbroken + 2 * asking_min;  // the neighbour may still be asking
    } else if (question_) {
        question_->has_reply = true;
    }
    trust(unbroken);
}

void TrustedTime::vouch_as_member(Stamp unbroken) {
    if (!unbroken_) {
        question_ = Question{observed_time_};
    }
    trust(unbroken);
}

void TrustedTime::vouch_for_earlier(Run run) {
    const bool is_known = std::ranges::any_of(
        earlier_runs_, [&](const Run& own) { return own.after <= run.after && run.through <= own.through; });
    if (unbroken_ && run.after < *unbroken_ && !is_known && earlier_runs_.size() < earlier_runs_max) {
        earlier_runs_.push_back(run);
    }
}

std::vector<TrustedTime::Run> TrustedTime::runs_to_tell() const {
    std::vector<Run> runs = earlier_runs_;
    std::erase_if(runs, [&](const Run& run) { return run.through <= run.after; });
    std::ranges::stable_sort(runs, {}, &Run::after);
    while (runs.size() > runs_told_max) {
        runs.erase(runs.begin() + 1);
    }
    return runs;
}

void TrustedTime::trust(Stamp unbroken) {
    first_ = first_.value_or(observed_time_);
    unbroken_ = std::min(unbroken_.value_or(unbroken), unbroken);
    vouched_from_ = std::min(vouched_from_.value_or(unbroken), unbroken);
    given_up_at_.reset();
    std::erase_if(earlier_runs_, [&](const Run& run) { return run.after >= *unbroken_; });
}

// One move of the commit point may come from a disk. Only a live order then passes the present as well. At a
// source every move is live, since it takes that source's own clock.
void TrustedTime::follow_order(Stamp commit_point, Stamp lead_max, bool is_source) {
    if (std::exchange(commit_point_, commit_point) < commit_point || !first_) {
        moved_at_ = observed_time_;
    }
    if (!first_) {
        return;
    }
    if (is_source) {
        seen_live_ = commit_point;
    }
    if (!sighting_ || commit_point > sighting_->stamps_max) {
        seen_live_ = std::max(seen_live_, sighting_ ? sighting_->commit_point : 0);
        sighting_ = Sighting{commit_point, observed_time_ + lead_max};
    }
    if (unseen_ && seen_live_ > unseen_->after) {
        unseen_.reset();
    } else if (!unseen_ && !has_never_stood() && observed_time_ > moved_at_ + repair_max &&
               has_stood_for(standing_max)) {
        unseen_ = Run{commit_point, commit_point};  // a disk's hello may come late, or never
    }
}

bool TrustedTime::has_stood_for(Stamp span) const {
    return observed_time_ > std::max(commit_point_, last_own_break()) + span;
}

// In a mere pause, and at a link that comes back, the disk knows no more than this node does.
void TrustedTime::hear_saved_commit_point(Stamp stamp, BootId boot) {
    if (gap_ && unseen_ && may_lag() && stamp >= unseen_->through) {
        gap_->witness = boot;
    }
    if (!unbroken_ || stamp <= *unbroken_) {
        return;
    }
    const bool was_cut_off = observed_time_ > moved_at_ + repair_max || (unseen_ && !may_lag());
    if (!unseen_ && has_stood_for(repair_max) && stamp > commit_point_ &&
        (was_cut_off || !has_never_stood())) {
        unseen_ = Run{commit_point_, commit_point_};
    }
    if (!unseen_ || stamp <= unseen_->through) {
        return;
    }
    // The order may go on by this node's time, which would prove nothing of the time that made those stamps.
    if (was_cut_off) {
        const Stamp after = gap_ ? gap_->stamps.after : unseen_->after;
        gap_ = Gap{{after, observed_time_}, boot, observed_time_, gap_ ? gap_->unbroken : unbroken_};
        begin_run(observed_time_);
    }
    unseen_->through = stamp;
}

std::optional<Stamp> TrustedTime::awaited_proof() const {
    return unseen_ && sighting_ && commit_point_ > unseen_->after ? std::optional{sighting_->stamps_max}
                                                                  : std::nullopt;
}

// The stamp was made after the last commit point that is above doubt, whatever time has done since.
Stamp TrustedTime::lag_max(Stamp stamp) const {
    return unseen_ ? std::max<Stamp>(stamp - unseen_->after, 0) : 0;
}

void TrustedTime::doubt_own_view() {
    if (first_) {
        earlier_runs_.clear();
        give_up();
    }
}

void TrustedTime::give_up() {
    first_ = unbroken_ = vouched_from_ = std::nullopt;
    own_break_ = last_own_break();
    gap_.reset();
    question_.reset();
    sighting_.reset();
    unseen_.reset();
    given_up_at_ = observed_time_;
}

void TrustedTime::hear_saved_break(Stamp stamp) {
    if (stamp <= std::max(known_break(), vouched_from_.value_or(0))) {
        return;
    }
    saved_break_ = stamp;
    if (first_ && stamp > seen_live_) {
        end_run();
        for (Run& run : earlier_runs_) {
            run.through = std::min(run.through, stamp - 1);  // the rest may be from that node's disk
        }
        give_up();
    }
}

std::optional<Stamp> TrustedTime::unbroken_since(Instant now, Stamp mesh_time) const {
    return leap_to(now, mesh_time) > time_leap_min ? std::nullopt : unbroken_;
}

// A stamp past the end of a run was made after that end, by whatever time.
std::optional<Stamp> TrustedTime::present_for(Instant now, Stamp mesh_time, Stamp stamp) const {
    if (stamp > unbroken_since(now, mesh_time).value_or(stamp)) {
        return mesh_time + lag_max(stamp);
    }
    std::optional<Stamp> present;
    for (const Run& run : earlier_runs_) {
        if (stamp > run.after) {
            const Stamp bound = mesh_time + std::max(stamp - run.through, lag_max(stamp));
            present = std::min(present.value_or(bound), bound);
        }
    }
    return present;
}

std::optional<Stamp> TrustedTime::last_leap() const {
    const Stamp last = std::max(last_landing(), last_own_break());
    return last > 0 ? std::optional{last} : std::nullopt;
}

bool TrustedTime::may_soon_give_age(Stamp mesh_time, Stamp stamp) const {
    if (stamp <= std::max(own_break_, told_break_)) {
        return false;
    }
    if (gap_ && gap_->passed_at && stamp > gap_->stamps.after && mesh_time < *gap_->passed_at + proof_max) {
        return true;
    }
    if (gap_ && stamp <= gap_end()) {
        return stamp > gap_->stamps.after && mesh_time < gap_->heard_at + repair_max;
    }
    return lag_max(stamp) > 0 && stamp > unbroken_.value_or(stamp) && mesh_time < stamp + repair_max;
}

bool TrustedTime::has_never_stood() const {
    return unbroken_ && *unbroken_ <= break_min;  // a run seems to begin later in a hello that has waited
}

bool TrustedTime::is_asking() const {
    return question_ && !has_never_stood() &&
           observed_time_ < question_->since + (question_->has_reply ? asking_min : asking_max);
}

bool TrustedTime::may_learn_more(Instant now, Stamp mesh_time, Stamp stamp) const {
    return !unbroken_since(now, mesh_time) || is_asking() || mesh_time < settled_at_ || lag_max(stamp) > 0;
}

}  // namespace emberline
