#include "core/clock/own_clock.h"

#include <utility>

#include "core/base/random.h"

namespace emberline {

namespace {
constexpr std::size_t former_max = 16;
// Mesh time goes at the pace of the fastest crystal, and errors in timing frames push it on a little more.
constexpr int creep_divisor = 1000;
// A node that was frozen for hours must not take a step of seconds for creep.
constexpr Duration creep_span_max = std::chrono::seconds{10};
}  // namespace

ClockName OwnClock::private_name(BootId boot, std::uint64_t steps) {
    const std::uint64_t mixed = Random{Seed{static_cast<std::uint64_t>(boot)}}.next();
    return static_cast<ClockName>(Random{Seed{mixed + steps}}.next());
}

void OwnClock::observe(Instant now, Stamp mesh_time) {
    const Duration offset = mesh_time * stamp_tick - now.time_since_epoch();
    const Duration moved = offset - std::exchange(offset_, offset);
    reading_ = mesh_time;
    if (!observed_) {
        observed_ = steady_since_ = now;
        expected_ = offset;
        return;
    }
    if (const Duration creep = std::min(now - *observed_, creep_span_max) / creep_divisor;
        creep > Duration{}) {
        expected_ += creep;
        observed_ = now;
    }
    if (offset <= expected_ + clock_step_min * stamp_tick) {
        expected_ = std::min(expected_, offset);
        return;
    }
    leave_name(private_name(boot_, ++steps_));
    for (ClockLink& link : former_) {
        link.lag += (moved + stamp_tick / 2) / stamp_tick;
    }
    expected_ = offset;
    steady_since_ = now;
}

void OwnClock::leave_name(ClockName next) {
    std::erase_if(former_, [&](const ClockLink& link) { return link.name == next; });
    if (std::exchange(coined_, std::nullopt)) {
        former_.resize(std::min(former_.size(), former_max - 1));
        former_.insert(former_.begin(), {name_, 0});
    }
    name_ = next;
}

void OwnClock::coin() {
    coined_ = coined_.value_or(reading_ / rank_ticks);
}

// If it has had that name before, its steps since only made up for drift, or for a clock that had stood.
void OwnClock::adopt(Rank rank) {
    const Stamp mistaken = lag_of(rank.name).value_or(0);
    uncounted_ += mistaken;
    for (ClockLink& link : former_) {
        link.lag = std::max<Stamp>(link.lag - mistaken, 0);
    }
    leave_name(rank.name);
    coined_ = rank.coined;
    is_settled_ = true;
}

std::optional<OwnClock::Rank> OwnClock::rank() const {
    return coined_ ? std::optional{Rank{*coined_, name_}} : std::nullopt;
}

std::optional<Stamp> OwnClock::lag_of(ClockName other) const {
    if (other == name_) {
        return 0;
    }
    const auto link = std::ranges::find(former_, other, &ClockLink::name);
    return link == former_.end() ? std::nullopt : std::optional{link->lag};
}

ClockAnnouncement OwnClock::announcement() const {
    const auto links = former().first(std::min(former_.size(), ClockAnnouncement::links_max));
    return {name_, reading_, {links.begin(), links.end()}};
}

}  // namespace emberline
