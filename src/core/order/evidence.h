#pragma once

#include "core/order/common.h"
#include "core/order/timers.h"

namespace emberline::ordering {

// A quorum that rests on disks may have forgotten what was stable. Before it decides, it collects what the
// sources and other nodes' logs still have.
class Evidence {
public:
    explicit Evidence(const Common& common) : common_(common) {}

    // Call it at every step of a frozen voter.
    void update(Timers& timers, Duration crossing);
    [[nodiscard]] bool is_awaited() const { return state_ == State::awaited; }
    [[nodiscard]] bool is_complete() const { return state_ == State::complete; }

private:
    enum class State : std::uint8_t { unneeded, awaited, complete };

    [[nodiscard]] bool is_first_founding() const;

    const Common& common_;
    std::optional<Instant> quorum_since_;  // the first, so that a new round does not start the wait again
    Instant moved_ = Instant::min();       // the commit point, or else this voter's first step
    std::optional<std::uint64_t> messages_;
    State state_ = State::unneeded;
};

}  // namespace emberline::ordering
