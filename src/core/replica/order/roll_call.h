#pragma once

#include "core/replica/order/common.h"
#include "core/replica/order/timers.h"

namespace emberline::ordering {

// Calls the voters that seem lost. Sources do it in turn, or with no source the voters themselves.
class RollCall {
public:
    explicit RollCall(const Common& common) : common_(common) {}

    void start_view() { voters_lost_.reset(); }
    // `unheard` are called beside those that fail to confirm.
    void step(Timers& timers, Duration turn, VoterSet unheard = 0);
    // Whoever has not answered the last call has had time to.
    [[nodiscard]] bool is_over() const { return is_over_; }

private:
    void call_those_that_stay(Timers& timers, Duration turn);

    const Common& common_;
    std::uint64_t call_seen_ = 0;
    bool is_over_ = true;
    ConditionTimer voters_lost_;
    ConditionTimer call_standing_;
    ConditionTimer seat_barred_;
};

}  // namespace emberline::ordering
