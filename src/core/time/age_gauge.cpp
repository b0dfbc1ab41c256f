#include "core/time/age_gauge.h"

#include <algorithm>

#include "core/replica/order/view.h"

namespace emberline {

namespace {
using std::chrono::seconds;

// Twice the worst p99 at peak load. An older entry was held up by a fault.
constexpr seconds live_age_max{10};
}  // namespace

Freshness gauge_age(Stamp mesh_time, Stamp view_start, const Entry& entry, int slowdown) {
    const Stamp lead_max = ordering::command_lead_max(entry.stamp, view_start);
    const Stamp earliest = entry.stamp - (entry.lead ? std::min<Stamp>(*entry.lead, lead_max) : lead_max);
    const Duration passed = (std::max<Stamp>(mesh_time - earliest, 0) + clock_margin) * stamp_tick;
    const Duration least = std::max<Stamp>(mesh_time - entry.stamp - clock_margin, 0) * stamp_tick * slowdown;
    Freshness freshness{.age_min = least,
                        .since_stamp = (mesh_time - entry.stamp) * stamp_tick * slowdown,
                        .expiry = Expiry::live};
    if (entry.expires_after_s && passed * slowdown > seconds{*entry.expires_after_s}) {
        freshness.expiry = least > seconds{*entry.expires_after_s + 1} ? Expiry::expired : Expiry::unknown;
    }
    if (entry.waited_s != waited_unknown) {
        const Duration held_up =
            entry.targets.empty() && !entry.zone ? Duration{seconds{entry.waited_s}} / slowdown : Duration{};
        freshness.age = freshness.age_max = passed * slowdown + seconds{entry.waited_s};
        freshness.catch_up = passed + held_up > live_age_max;
    }
    return freshness;
}

}  // namespace emberline
