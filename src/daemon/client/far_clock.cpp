#include "daemon/client/far_clock.h"

namespace emberline {
namespace {

using std::chrono::milliseconds;

constexpr int time_per_drift = 1000;  // twice what NTP may slew a clock by

}  // namespace

std::int64_t FarClock::RoundTrip::least_ms_at(WallTime time) const {
    const WallDuration since = time - answered;
    return reading.ms + std::chrono::floor<milliseconds>(since - abs(since) / time_per_drift).count();
}

// A reading is rounded down.
std::int64_t FarClock::RoundTrip::most_ms_at(WallTime time) const {
    const WallDuration since = time - asked;
    return reading.ms + 1 + std::chrono::ceil<milliseconds>(since + abs(since) / time_per_drift).count();
}

void FarClock::hear(const BootReading& reading, WallTime asked, WallTime answered) {
    const RoundTrip trip{reading, asked, answered};
    const std::int64_t least = trip.least_ms_at(answered);
    const std::int64_t most = trip.most_ms_at(answered);
    if (!best_ || best_->reading.boot != reading.boot || milliseconds{most - least} <= doubt_at(answered) ||
        most < best_->least_ms_at(answered) || least > best_->most_ms_at(answered)) {
        best_ = trip;
    }
}

WallDuration FarClock::doubt_at(WallTime time) const {
    return best_ ? milliseconds{best_->most_ms_at(time) - best_->least_ms_at(time)} : WallDuration::max();
}

std::string FarClock::readings_around(const Given& given) const {
    const RoundTrip& trip = best_.value();
    return (given.start ? clock_reading({trip.reading.boot, trip.least_ms_at(*given.start)}) : "") + ".." +
           clock_reading({trip.reading.boot, trip.most_ms_at(given.end)});
}

}  // namespace emberline
