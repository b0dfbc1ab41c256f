#pragma once

#include "core/replica/timeline/common.h"
#include "core/replica/view/timers.h"

namespace emberline::ordering {

// Gets this boot of a console a source index, and defends it against the console's other boots.
class Applicant {
public:
    Applicant(const Common& common, const Saved& saved, Instant now);

    void start_view() {
        has_asked_ = false;
        withdrawn_by_.reset();
    }
    void on_admitted();
    void on_dropped(Instant now, bool by_choice);
    void ask(Timers& timers, const OrderQueue& queue);
    // It has just restarted, and asks only once it has stayed up for a while, or has a command to send.
    [[nodiscard]] bool is_on_probation() const { return probation_end_.has_value(); }
    void withdraw(Timers& timers);
    [[nodiscard]] bool may_yet_be_admitted() const { return has_asked_ || withdrawn_by_; }
    void defend(Timers& timers);
    // Whether its last two admissions both ended soon.
    [[nodiscard]] bool keeps_failing() const { return strikes_ > 1; }
    [[nodiscard]] bool has_live_rival() const;

private:
    [[nodiscard]] bool is_outbid() const;
    void bid(bool withdraws = false);
    void strike();
    void set_strikes(std::uint64_t strikes);
    void serve_penalty(Instant now);
    void end_probation();
    void pardon_after_power_cut(Instant now);

    const Common& common_;
    // Admissions in a row that ended soon. Each end stalled everyone, so they delay the next admission.
    std::uint64_t strikes_;
    std::optional<Instant> probation_end_;
    std::optional<Instant> new_until_;  // it began with an empty disk
    std::optional<Instant> withdrawn_by_;
    std::optional<Instant> dropped_;  // in this boot, and not by choice
    Instant ask_at_;
    bool has_asked_ = false;
    bool has_asked_as_new_ = false;
    bool has_struck_ = false;  // for the admission that it seeks or has
    unsigned times_outbid_ = 0;
    ConditionTimer outbid_;
    ConditionTimer admitted_;
};

}  // namespace emberline::ordering
