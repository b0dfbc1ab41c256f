#include "core/forward/admission.h"

#include <algorithm>

namespace emberline {

namespace {

constexpr int fade_per_hop = 4;
constexpr float backlog_limit = 160;
constexpr float pace_max = 36;    // commands a second, with no backlog
constexpr float pace_min = 0.3F;  // so that no node can hold admission shut
constexpr int burst = 2;

}  // namespace

int backlog_around(int own, int neighbours_worst) {
    return std::max(own, neighbours_worst - fade_per_hop);
}

bool Admission::admit(Instant now, int backlog) {
    const float room = std::max(0.F, 1 - static_cast<float>(backlog) / backlog_limit);
    const auto gap = std::chrono::duration_cast<Duration>(
        std::chrono::duration<float>{1 / std::max(pace_min, pace_max * room)});
    if (now - paid_until_ < gap) {
        return false;
    }
    paid_until_ = std::max(paid_until_ + gap, now - (burst - 1) * gap);
    return true;
}

}  // namespace emberline
