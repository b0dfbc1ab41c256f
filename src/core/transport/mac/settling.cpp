#include "core/transport/mac/settling.h"

#include <cmath>

namespace emberline {

using namespace std::chrono_literals;

namespace {

constexpr Duration settling_time = 90s;
constexpr Duration hurried_settling_time = 15s;

// A resumed schedule is held for the first of these, and up to the second until nearly all are heard again.
constexpr Duration resumed_hold = 12s;
constexpr Duration resumed_hold_max = 45s;
constexpr float heard_again_share = 0.9F;

constexpr float strangers_max = 3;
constexpr Duration stranger_memory = 40s;
constexpr float resettling_progress = 0.5F;

}  // namespace

Settling::Settling(Instant now, const std::optional<Hello>& saved)
    : booted_(now),
      tended_(now),
      held_until_(now),
      progress_(saved && saved->hearing == Hearing::swamped ? 1 : 0),
      resuming_(saved.has_value()) {}

void Settling::resume(Instant now, const Neighbours& neighbours, bool mobile) {
    if (std::exchange(resuming_, false) && neighbours.is_as_remembered()) {
        progress_ = 1;
        held_until_ = now + resumed_hold;
        resumed_ = !mobile;
    }
    if (resumed_ && uptime(now) < resumed_hold_max && neighbours.remembered_share() < heard_again_share) {
        held_until_ = std::max(held_until_, now + resumed_hold / 2);
    }
}

void Settling::tend(Instant now, const Neighbours& neighbours, Air air, bool mobile) {
    const std::chrono::duration<float> passed = now - std::exchange(tended_, now);
    const bool settles_first = !is_over() && !restless_;
    hurried_ = air.in_service && !(restless_ && air.sparse);
    progress_ = std::min(1.F, progress_ + passed / (hurried_ ? hurried_settling_time : settling_time));
    resume(now, neighbours, mobile);

    // Everyone is a stranger to a new node. A crowd hides them, so leaving one counts as meeting them.
    strangers_ = settles_first ? 0 : strangers_ * std::exp(-passed / stranger_memory);
    if (neighbours.is_crowded()) {
        strangers_ = strangers_max + 1;
        progress_ = std::exchange(restless_, false) ? 1 : progress_;
    } else if (strangers_ > strangers_max && !mobile && !neighbours.is_follower() && !air.heavy) {
        restless_ = true;
        progress_ = std::min(progress_, resettling_progress);
        strangers_ = 0;
    }
    restless_ = restless_ && !is_over();
}

}  // namespace emberline
