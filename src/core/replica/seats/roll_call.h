#pragma once

#include "core/replica/timeline/common.h"
#include "core/replica/view/timers.h"

namespace emberline::ordering {

// Calls the voters that fail to confirm, or are long unheard. Sources and voters do it in turn.
class RollCall {
public:
    explicit RollCall(const Common& common) : common_(common) {}

    void start_view() { voters_lost_.reset(); }
    void step(Timers& timers, Duration turn);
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
