#include "core/order/write_timer.h"

namespace emberline::ordering {

namespace {
// A clock that stands for this long is lost in the time that watermarks take anyway.
constexpr Duration unnoticed_time = std::chrono::milliseconds{150};
constexpr Duration measure_lasts = std::chrono::seconds{2};
// Past this the disk is as good as hung, and the voters should drop the console.
constexpr Duration lead_max = std::chrono::seconds{8};
}  // namespace

void WriteTimer::update(Instant now) {
    if (has_news()) {
        if (timed_ && records_.is_durable(*timed_)) {
            last_times_ = {now - since_, last_times_.front()};
            measured_ = now;
        }
        timed_ = records_.under_way();
        since_ = now;
    }
    can_foresee_ = !timed_ || (since_ < measured_ + measure_lasts &&
                               now - since_ <= std::ranges::max(last_times_) + unnoticed_time);
}

Stamp WriteTimer::lead(Instant now) const {
    const Duration so_far = timed_ ? now - since_ : Duration{};
    const Duration expected = std::max(std::ranges::max(last_times_), so_far);
    // A new write first waits for the one under way.
    const Duration until_saved = expected + (timed_ ? expected - so_far : Duration{});
    return std::clamp(until_saved - unnoticed_time, Duration{}, lead_max) / stamp_tick;
}

}  // namespace emberline::ordering
