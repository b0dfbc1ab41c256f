#pragma once

#include "core/order/common.h"
#include "core/order/timers.h"

namespace emberline::ordering {

// Calls the voters that seem lost. Sources do it in turn, or with no source the voters themselves.
class RollCall {
public:
    explicit RollCall(const Common& common) : common_(common) {}

    void start_view() { voters_lost_.reset(); }
    void step(Timers& timers, Duration turn);
    // Whoever has not answered the last call has had time to.
    [[nodiscard]] bool is_over() const { return is_over_; }

private:
    struct SignOfLife {
        Member voter;
        Stamp held = 0;
        std::uint64_t call = 0;  // the last that it answered
        Instant at;
    };

    [[nodiscard]] VoterSet long_unheard(Timers& timers);

    const Common& common_;
    std::array<SignOfLife, voters_max> signs_;
    std::uint64_t call_seen_ = 0;
    bool is_over_ = true;
    ConditionTimer voters_lost_;
    ConditionTimer call_standing_;
};

}  // namespace emberline::ordering
