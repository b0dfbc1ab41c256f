#include "baselines/trickle.h"

#include <algorithm>

namespace emberline::baseline {

void Trickle::reset(Instant now, Random& random) {
    expired_ = 0;
    if (!ends_at_ || interval_ > settings_.interval_min) {
        begin(now, settings_.interval_min, random);
    }
}

bool Trickle::advance(Instant now, Random& random) {
    if (send_at_ && *send_at_ <= now) {
        send_at_.reset();
        return !is_suppressed();
    }
    if (ends_at_ && *ends_at_ <= now) {
        ends_at_.reset();
        if (++expired_ < settings_.expirations) {
            begin(now, std::min(2 * interval_, settings_.interval_max), random);
        }
    }
    return false;
}

void Trickle::begin(Instant now, Duration interval, Random& random) {
    interval_ = interval;
    agreements_ = 0;
    send_at_ = now + random.between(interval / 2, interval);
    ends_at_ = now + interval;
}

}  // namespace emberline::baseline
