#include "core/transport/mac/collision_rate.h"

#include <algorithm>

namespace emberline {

namespace {

// Shares of all slots. Loss alone gives 0.3 when every slot is in use.
constexpr float loud_share = 0.45F;
constexpr float jammed_share = 0.7F;
constexpr float jammed_noises_per_frame = 8;
constexpr double persistence_min = 1.0 / 64;  // a thousand guests then take half the slots
constexpr double recovery = 1.5;

}  // namespace

void CollisionRate::review(Duration passed) {
    const float share = noises_ / std::max(1.F, std::chrono::duration<float>{passed} / stamp_tick);
    loud_ = share > loud_share;
    jammed_ = share > jammed_share && noises_ > jammed_noises_per_frame * frames_;
    const double cut = jammed_ ? 4 : 2;
    persistence_ = std::clamp(loud_ ? persistence_ / cut : persistence_ * recovery, persistence_min, 1.0);
    frames_ = noises_ = 0;
}

}  // namespace emberline
