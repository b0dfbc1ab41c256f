#include "core/time/age_gauge.h"

#include <algorithm>

#include "core/clock/clock_name.h"
#include "core/replica/view/view.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;
using std::chrono::seconds;

// Twice the worst p99 at peak load. An older entry was held up by a fault.
constexpr seconds live_age_max{10};
constexpr Stamp slow_divisor = 10'000;  // mesh time may run slow by what a crystal does

// The upper bound has the slack of a lead, which few stamps use up.
constexpr Stamp lower_margin = 2 * clock_margin;

// An entry's wait is rounded up to a second, and what is left of its expiry down.
constexpr seconds rounding = 1s;

Stamp bounded(Stamp ticks) {
    return std::clamp(ticks, -clock_offset_max, clock_offset_max);
}

Stamp earliest_reading(const Entry& entry, Stamp view_start) {
    const Stamp lead_max = ordering::command_lead_max(entry.stamp, view_start);
    return entry.stamp - (entry.lead ? std::min<Stamp>(*entry.lead, lead_max) : lead_max);
}

// The wait that it tells is an upper bound. Only its span shows by when it had been given.
Duration least_wait(const Entry& entry, Duration waited, Pace pace) {
    if (!entry.span) {
        return {};
    }
    // A break moves the span's end up, but not the one on its console's mesh time, which made the stamp.
    const Stamp end = entry.span->on_clocks.empty() ? entry.span->end : entry.span->on_clocks.front().end;
    return std::max(std::min(waited - rounding, pace.real(surely_passed(bounded(entry.stamp - end)))),
                    Duration{});
}

}  // namespace

Freshness gauge_age(ClockReading reading, Stamp view_start, const Entry& entry, Pace pace) {
    Freshness freshness = without_upper_bound(entry);
    const bool knows_wait = entry.waited_s != waited_unknown;
    const Duration waited = seconds{knows_wait ? entry.waited_s : 0};
    if (reading.least) {
        const Stamp ticks = bounded(*reading.least - entry.stamp) - lower_margin;
        const Duration passed = pace.real(surely_passed(ticks));
        freshness.age_min = std::max(passed + least_wait(entry, waited, pace), Duration{});
        if (entry.expires_after_s && passed >= seconds{*entry.expires_after_s} + rounding) {
            freshness.expiry = Expiry::expired;
        }
    }
    if (!reading.most) {
        return freshness;
    }
    const Stamp ticks = std::max<Stamp>(bounded(*reading.most - earliest_reading(entry, view_start)), 0);
    const Duration passed = pace.real(ticks + ticks / slow_divisor + clock_margin);
    // A console that has no bound on the wait could not take it off the expiry.
    if ((knows_wait || entry.long_wait_s) && entry.expires_after_s &&
        passed <= seconds{*entry.expires_after_s}) {
        freshness.expiry = Expiry::live;
    }
    if (knows_wait) {
        const bool is_broadcast = entry.targets.empty() && !entry.zone;
        freshness.age_max = passed + waited;
        freshness.catch_up = passed + (is_broadcast ? waited : Duration{}) > pace.real(live_age_max);
    }
    return freshness;
}

}  // namespace emberline
