#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/base/types.h"

namespace emberline::ordering {

// The time of one pass over ordering's rules. Asking whether a moment has come also books the wake-up for
// it, so no timer can be forgotten, and none outlives the condition that needs it.
class Timers {
public:
    explicit Timers(Instant now) : now_(now) {}

    [[nodiscard]] Instant now() const { return now_; }
    void wake_at(Instant moment) { next_ = std::min(next_, moment); }
    [[nodiscard]] bool reached(Instant moment) {
        if (now_ < moment) {
            wake_at(moment);
        }
        return now_ >= moment;
    }
    [[nodiscard]] Instant next() const { return next_; }

private:
    Instant now_;
    Instant next_ = Instant::max();
};

// Times how long a condition has been true without a break.
class ConditionTimer {
public:
    [[nodiscard]] bool lasted(Timers& timers, bool condition, Duration length) {
        if (!condition) {
            since_.reset();
            return false;
        }
        since_ = since_.value_or(timers.now());
        return timers.reached(*since_ + length);
    }
    void reset() { since_.reset(); }

private:
    std::optional<Instant> since_;
};

}  // namespace emberline::ordering
