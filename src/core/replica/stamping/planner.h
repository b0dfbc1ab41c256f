#pragma once

#include "core/replica/seats/roll_call.h"

namespace emberline::ordering {

// A source's care for the view: it plans due changes, calls lost voters, and keeps a pulse in an idle mesh
// so that losses show. Sources take turns by source index, so normally only the first of them acts.
class Planner {
public:
    Planner(const Common& common, SourceIndex source_index)
        : common_(common), source_index_(source_index), roll_call_(common) {}

    void start_view();
    void step(Timers& timers, bool signing_off);
    void pulse() { pulse_asked_ = true; }
    [[nodiscard]] bool has_control() const { return plan_due_ || pulse_due_ || pulse_asked_; }
    // It has planned its own drop, so any later message would be void, and testimony might yet keep it.
    [[nodiscard]] bool is_leaving() const { return leaving_; }
    // The body of the control message to stamp now.
    [[nodiscard]] Bytes take_control(bool signing_off);

private:
    const Common& common_;
    SourceIndex source_index_;
    RollCall roll_call_;
    bool planned_ = false;  // in this view
    bool leaving_ = false;
    bool plan_due_ = false;
    bool pulse_due_ = false;
    bool pulse_asked_ = false;
    std::uint64_t messages_seen_ = 0;
    Instant alert_until_ = Instant::min();
    ConditionTimer change_due_;
    ConditionTimer idle_;
};

}  // namespace emberline::ordering
