#pragma once

#include "core/clock/own_clock.h"
#include "core/replica/order_status.h"
#include "core/replica/stamping/applicant.h"
#include "core/replica/stamping/planner.h"
#include "core/replica/stamping/recovery_reporter.h"
#include "core/replica/stamping/stamper.h"

namespace emberline::ordering {

// A console's life in the order: asking, then stamping and planning, until it is dropped or signs off.
class ConsoleRole {
public:
    ConsoleRole(const Common& common, OrderQueue& queue, const Saved& saved, Instant now);

    void stamp_by(OwnClock& clock) { clock_ = &clock; }
    void observe_clock(Instant now, Stamp mesh_time);
    void start_view(Instant now);
    // It takes no further part in this history.
    void leave(Instant now);
    void step(Timers& timers, Stamp mesh_time, std::vector<Message>& released);
    [[nodiscard]] bool has_news(Stamp mesh_time) const {
        if (disk_.has_news()) {
            return true;
        }
        if (!source_) {
            return !signed_off_ && applicant_.is_on_probation() && queue_.queued() > 0;
        }
        return mesh_time > source_->stamper.clock() || source_->stamper.can_release();
    }

    [[nodiscard]] bool can_stamp(Stamp mesh_time) const;
    [[nodiscard]] std::size_t queued() const { return queue_.queued(); }
    void stamp_one(Instant now, Stamp mesh_time);
    void set_signed_off(bool signed_off) { signed_off_ = signed_off; }
    void pulse() {
        if (source_) {
            source_->planner.pulse();
        }
    }

    [[nodiscard]] bool has_signed_off() const { return signed_off_; }
    [[nodiscard]] bool is_source() const { return source_.has_value(); }
    [[nodiscard]] SourceState admission() const;
    [[nodiscard]] bool has_live_rival() const { return applicant_.has_live_rival(); }

private:
    struct OwnSource {
        OwnSource(const Common& common, OrderQueue& queue, WriteTimer& disk, SourceIndex source_index,
                  bool starts_slowly)
            : stamper(common, queue, disk, source_index, starts_slowly), planner(common, source_index) {}
        Stamper stamper;
        Planner planner;
        std::optional<ClockName> announced;
        std::uint64_t steps = 0;  // of the clock, by then
    };

    [[nodiscard]] bool is_open() const;
    [[nodiscard]] bool has_command(Stamp mesh_time) const;
    [[nodiscard]] bool owes_announcement() const;
    [[nodiscard]] ClockAnnouncement take_announcement();
    void announce_step();
    void deny_absence(Stamp mesh_time);
    void follow_own_offer(Timers& timers);
    [[nodiscard]] bool may_yet_be_seated() const;
    [[nodiscard]] bool must_call_voters() const;
    void call_voters(Timers& timers);

    const Common& common_;
    OrderQueue& queue_;
    OwnClock* clock_ = nullptr;
    Applicant applicant_;
    RecoveryReporter recovery_reporter_;
    WriteTimer disk_{common_.records};
    std::optional<OwnSource> source_;
    ViewNumber view_ = 0;
    std::optional<Instant> call_ends_;
    std::optional<Instant> offer_heeded_until_;
    bool has_called_voters_ = false;  // since it signed off
    bool signed_off_ = false;
};

}  // namespace emberline::ordering
