#include "core/console/pack_timer.h"

#include <cmath>

#include "core/base/deadline.h"
#include "core/log/command_pack.h"

namespace emberline {

namespace {
using Seconds = std::chrono::duration<double>;

// Twelve consoles then stamp fewer than 20 messages a second, which the channel carries without a queue.
constexpr std::chrono::milliseconds interval{900};
constexpr Seconds rate_memory{1};
// A wait is worth it if it is likely to bring this many commands.
constexpr double company_min = 2;
}  // namespace

double PackTimer::rate_at(Instant now) const {
    return rate_ > 0 ? rate_ * std::exp(-Seconds{now - rated_} / rate_memory) : 0;
}

void PackTimer::on_submitted(Instant now, std::size_t payload_bytes) {
    const bool is_short = 2 * payload_bytes < pack_bytes_max;
    rate_ = rate_at(now) + (is_short ? 1 / rate_memory.count() : 0);
    rated_ = now;
}

void PackTimer::on_stamped(Instant now) {
    if (rate_at(now) * Seconds{interval}.count() >= company_min) {
        deadline_ = now + interval;
    }
}

void PackTimer::on_timer(Instant now) {
    if (is_due(now, deadline_)) {
        deadline_.reset();
    }
}

}  // namespace emberline
