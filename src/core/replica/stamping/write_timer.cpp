#include "core/replica/stamping/write_timer.h"

namespace emberline::ordering {

namespace {

using namespace std::chrono_literals;

// A clock that stands for this long is lost in the time that watermarks take anyway.
constexpr Duration unnoticed_time = 150ms;
constexpr Duration measure_lasts = 2s;
// Past this the disk is as good as hung, and the voters should drop the console.
constexpr Duration lead_max = 8s;
// A card that has stalled once is likely to again. Allowing for that slows all of this console's commands, so
// it is not done for a short stall, nor for long.
constexpr Duration stall_min = 1s;
constexpr Duration stall_remembered = 2min;
// Tidying up makes a write two or three times as long, which from here on the others would notice.
constexpr Duration slow_write_min = 500ms;
// Then the store gets one write that no message waits for.
constexpr int hurried_in_a_row_max = 64;

}  // namespace

bool WriteTimer::is_evenly_slow() const {
    return std::ranges::min(last_times_) >= slow_write_min;
}

bool WriteTimer::owes_rest() const {
    return hurried_in_a_row_ >= hurried_in_a_row_max;
}

void WriteTimer::measure(Instant now) {
    const bool was_rest = owes_rest() && !is_hurried_;
    hurried_in_a_row_ = is_hurried_ ? hurried_in_a_row_ + 1 : 0;
    measured_ = now;
    if (was_rest) {
        return;
    }
    const Duration took = now - since_;
    const Duration before = last_times_.front();
    // One stall does not make a slow card.
    last_times_ = {took, before >= stall_min && took < slow_write_min ? took : before};
    if (ran_meanwhile_ && took >= stall_min && took <= lead_max) {
        std::erase_if(stalls_, [&](const Stall& stall) { return stall.length <= took; });
        stalls_.push_back({now, took});
    }
}

void WriteTimer::update(Timers& timers, bool others_wait) {
    const Instant now = timers.now();
    if (has_news()) {
        if (timed_ && records_.is_durable(*timed_)) {
            measure(now);
        }
        timed_ = records_.under_way();
        is_hurried_ = records_.is_hurried();
        ran_meanwhile_ = false;
        since_ = now;
    }
    // A write also seems slow if the whole process was paused, which says nothing of the card.
    if (timed_ && timers.reached(since_ + stall_min / 2) && now < since_ + stall_min) {
        ran_meanwhile_ = true;
    }
    while (!stalls_.empty() && (!others_wait || now >= stalls_.front().ended + stall_remembered)) {
        stalls_.pop_front();
    }
    if (!owes_rest()) {
        expect_message();
    }
    // The write after a stall soon shows whether the card has turned slow.
    const bool is_in_doubt = timed_ && last_times_.front() >= stall_min && !is_evenly_slow() &&
                             !timers.reached(since_ + slow_write_min);
    can_foresee_ = !timed_ || (!owes_rest() && !is_in_doubt && since_ < measured_ + measure_lasts &&
                               now - since_ <= std::ranges::max(last_times_) + unnoticed_time);
}

void WriteTimer::expect_message() {
    if (is_evenly_slow()) {
        records_.hurry_next_write();
    }
}

Stamp WriteTimer::lead(Instant now) const {
    const Duration so_far = timed_ ? now - since_ : Duration{};
    const Duration expected = std::max(std::ranges::max(last_times_), so_far);
    // A new write first waits for the one under way, and either of them may stall.
    const Duration longest = stalls_.empty() ? expected : std::max(expected, stalls_.front().length);
    const Duration until_saved = longest + (timed_ ? expected - so_far : Duration{});
    return std::clamp(until_saved - unnoticed_time, Duration{}, lead_max) / stamp_tick;
}

}  // namespace emberline::ordering
