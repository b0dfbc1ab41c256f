#pragma once

#include "core/order/common.h"
#include "core/order/timers.h"

namespace emberline::ordering {

// A source's care for the view: it plans due changes, calls lost voters, and keeps a pulse in an idle mesh
// so that losses show. Sources take turns by lane, so normally only the first of them acts.
class Planner {
public:
    Planner(const Common& common, Lane lane) : common_(common), lane_(lane) {}

    void start_view();
    void step(Timers& timers, bool signing_off);
    [[nodiscard]] bool has_control() const { return plan_due_ || pulse_due_; }
    // The body of the control parcel to stamp now.
    [[nodiscard]] Bytes take_control(bool signing_off);

private:
    [[nodiscard]] Duration turn() const;
    void call_lost_voters(Timers& timers);

    const Common& common_;
    Lane lane_;
    bool planned_ = false;  // in this view
    bool plan_due_ = false;
    bool pulse_due_ = false;
    std::uint64_t parcels_seen_ = 0;
    std::uint64_t call_seen_ = 0;
    Spell change_due_;
    Spell idle_;
    Spell voters_lost_;
    Spell call_standing_;
};

}  // namespace emberline::ordering
