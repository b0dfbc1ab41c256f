#include "core/time/time_offers.h"

#include <algorithm>
#include <utility>

namespace emberline {

namespace {

using namespace std::chrono_literals;

constexpr unsigned tag_bits = 16;
constexpr std::size_t named_max = 6;  // in one hello
constexpr std::size_t waiters_max = 32;
constexpr Duration waiter_memory = 60s;
constexpr int offers_enough = 2;
constexpr Stamp lag_max = 8;  // well within the margin of every age

constexpr Duration delay_per_neighbour = 100ms;
// Hellos that do not help, as to a neighbour that cannot hear, grow this rare.
constexpr Duration gap_min = 500ms;
constexpr Duration gap_max = 10s;

}  // namespace

void TimeOffers::follow_clock(Instant now, Stamp mesh_time) {
    clock_offset_ = mesh_time - now.time_since_epoch() / stamp_tick;
    std::erase_if(waiters_,
                  [&](const Waiter& waiter) { return clock_offset_ > waiter.clock_offset + lag_max; });
}

bool TimeOffers::hear_untrusted(Instant now, BootId sender) {
    const bool is_new =
        std::erase_if(waiters_, [&](const Waiter& waiter) { return waiter.boot == tag_of(sender); }) == 0;
    if (waiters_.size() == waiters_max) {
        waiters_.erase(waiters_.begin());
    }
    waiters_.push_back({tag_of(sender), now, clock_offset_});
    return is_new;
}

bool TimeOffers::hear_trusted(BootId sender, BitReader& in) {
    bool is_named = false;
    for (auto left = in.number_up_to(named_max); left > 0; --left) {
        const auto named = static_cast<BootTag>(in.bits(tag_bits));
        is_named |= named == own_;
        for (Waiter& waiter : waiters_) {
            waiter.offers += waiter.boot == named ? 1 : 0;
        }
    }
    std::erase_if(waiters_, [&](const Waiter& waiter) {
        return waiter.boot == tag_of(sender) || waiter.offers >= offers_enough;
    });
    return is_named && in.ok();
}

void TimeOffers::write(Instant now, BitWriter& out, bool may_name) {
    std::erase_if(waiters_, [&](const Waiter& waiter) { return now > waiter.heard + waiter_memory; });
    const std::size_t count = may_name ? std::min(waiters_.size(), named_max) : 0;
    out.number(count);
    for (std::size_t left = count; left > 0; --left) {
        out.bits(static_cast<std::uint64_t>(waiters_.back().boot), tag_bits);
        waiters_.pop_back();
    }
}

bool TimeOffers::is_awaited(Instant now) const {
    return !waiters_.empty() && now <= waiters_.back().heard + waiter_memory;
}

void TimeOffers::want_hello(Instant now, bool is_wanted, std::size_t neighbours) {
    if (!is_wanted) {
        due_.reset();
    } else if (!due_) {
        const Duration delay_max = delay_per_neighbour * static_cast<Duration::rep>(neighbours);
        due_ = std::max(now, said_ + gap_) + random_.between({}, delay_max);
    }
}

void TimeOffers::on_hello(Instant now) {
    if (std::exchange(due_, std::nullopt)) {
        gap_ = now > said_ + waiter_memory ? gap_min : std::min(2 * gap_, gap_max);
        said_ = now;
    }
}

}  // namespace emberline
