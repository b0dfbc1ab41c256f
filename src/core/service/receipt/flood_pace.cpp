#include "core/service/receipt/flood_pace.h"

#include <algorithm>
#include <utility>

namespace emberline {

using namespace std::chrono_literals;

namespace {

// A flood takes about this long of a quiet mesh's time, and twice as long at that many entries a second.
constexpr Duration quiet_price = 200ms;
constexpr float doubling_rate = 5;
// A node that refills sees more than these.
constexpr float rate_max = 30;
constexpr LogIndex step_max = 256;
constexpr Duration allowance = 4s;
// A node that boots hears all the old floods at once.
constexpr Duration excess_max = 20s;
constexpr Duration spread_min = 2s;  // a crossing

}  // namespace

void FloodPace::follow_log(Instant now, LogIndex tip) {
    const LogIndex before = std::exchange(tip_, tip).value_or(tip);
    entries_.count(now, static_cast<int>(std::min<LogIndex>(tip - std::min(tip, before), step_max)));
}

void FloodPace::count_flood(Instant now) {
    const float dearness = 1 + std::min(rate_max, entries_.steady_rate(now)) / doubling_rate;
    const auto price = std::chrono::duration_cast<Duration>(quiet_price * dearness);
    paid_until_ = std::min(std::max(now, paid_until_.value_or(now)) + price, now + allowance + excess_max);
}

Duration FloodPace::excess(Instant now) const {
    return std::max(Duration{}, paid_until_.value_or(now) - now - allowance);
}

Duration FloodPace::draw_wait(Duration excess, Random& random) {
    return excess + random.between({}, spread_min + 2 * excess);
}

}  // namespace emberline
