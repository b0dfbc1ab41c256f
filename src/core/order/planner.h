#pragma once

#include "core/order/common.h"
#include "core/order/timers.h"

namespace emberline::ordering {

// A source's care for the view: it plans due changes, calls lost voters, and keeps a pulse in an idle mesh
// so that losses show. Sources take turns by source index, so normally only the first of them acts.
class Planner {
public:
    Planner(const Common& common, SourceIndex source_index) : common_(common), source_index_(source_index) {}

    void start_view();
    void step(Timers& timers, bool signing_off);
    void pulse() { pulse_asked_ = true; }
    [[nodiscard]] bool has_control() const { return plan_due_ || pulse_due_ || pulse_asked_; }
    // It has planned its own drop, so any later message would be void, and testimony might yet keep it.
    [[nodiscard]] bool is_leaving() const { return leaving_; }
    // The body of the control message to stamp now.
    [[nodiscard]] Bytes take_control(bool signing_off);

private:
    [[nodiscard]] Duration turn() const;
    void call_lost_voters(Timers& timers);

    const Common& common_;
    SourceIndex source_index_;
    bool planned_ = false;  // in this view
    bool leaving_ = false;
    bool plan_due_ = false;
    bool pulse_due_ = false;
    bool pulse_asked_ = false;
    std::uint64_t messages_seen_ = 0;
    std::uint64_t call_seen_ = 0;
    ConditionTimer change_due_;
    ConditionTimer idle_;
    ConditionTimer voters_lost_;
    ConditionTimer call_standing_;
};

}  // namespace emberline::ordering
