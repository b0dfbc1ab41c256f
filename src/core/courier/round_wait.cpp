#include "core/courier/round_wait.h"

#include <algorithm>
#include <cmath>

namespace emberline {

using namespace std::chrono_literals;

namespace {

// A round costs about as much as one more command, so several must share it. At higher rates its outcome
// rides on their floods, and fewer need to.
constexpr float parcels_per_wait = 5.3F;
constexpr float free_wait_s = 0.75F;
// The cost promise starts at one command a second. Well below that, nothing is gained by waiting.
constexpr float thrift_rate_min = 0.4F;
constexpr Duration wait_min = 400ms;        // for the parcel to reach most consoles
constexpr Duration busy_wait_min = 1050ms;  // rounds that follow closer jam the hub
constexpr Duration wait_max = 4900ms;
// Consoles learn of each frontier at different times, so a wait that followed each would put them out of
// step.
constexpr Duration wait_step = 770ms;

constexpr float memory_s = 20;
constexpr float lull_s = 12;
// A short sample leans towards a higher rate: a few rounds too many cost less than a few long waits.
constexpr float sure_s = 14;
constexpr float doubt_s = 4;
constexpr float doubt_parcels = 20;
constexpr float sample_min_s = 2;

}  // namespace

void RoundWait::follow(Tally frontier) {
    if (frontier.parcels == frontier_.parcels) {
        return;
    }
    const float seconds =
        std::chrono::duration<float>((frontier.through - frontier_.through) * stamp_tick).count();
    const float kept = std::exp(-seconds / memory_s);
    const bool after_lull = seconds > lull_s;
    parcels_ = after_lull ? 0 : parcels_ * kept + static_cast<float>(frontier.parcels - frontier_.parcels);
    seconds_ = after_lull ? 0 : seconds_ * kept + seconds;
    frontier_ = frontier;
}

Duration RoundWait::get() const {
    if (seconds_ < sample_min_s || parcels_ < thrift_rate_min * seconds_) {
        return wait_min;
    }
    const float doubt = std::max(0.F, 1 - seconds_ / sure_s);
    const std::chrono::duration<float> wait{
        parcels_per_wait * (seconds_ + doubt * doubt_s) / (parcels_ + doubt * doubt_parcels) - free_wait_s};
    const Duration exact = std::clamp(std::chrono::duration_cast<Duration>(wait), busy_wait_min, wait_max);
    return busy_wait_min + (exact - busy_wait_min + wait_step / 2) / wait_step * wait_step;
}

}  // namespace emberline
