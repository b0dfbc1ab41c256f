#include "core/log/age_gauge.h"

#include "core/order/parcel.h"

namespace emberline {

namespace {
using std::chrono::seconds;

// Far above what drift and syncing move mesh time by between two observations.
constexpr seconds leap_min{1};
// Nodes' last saved stamps differ by a crossing or two. A frontier this far past ours was made since.
constexpr Stamp steady_stamps = seconds{10} / stamp_tick;
// A frontier this close to mesh time is moving with it.
constexpr Stamp live_frontier_stamps = seconds{5} / stamp_tick;
// A newly admitted console may stamp up to a batch ahead of mesh time.
constexpr Duration stamp_lead_max = batch_stamps * stamp_tick;
// Twice the worst p99 at peak load. An older entry was held up by a fault.
constexpr seconds live_age_max{10};
}  // namespace

AgeGauge::AgeGauge(Instant now, Stamp mesh_time)
    : observed_(now), observed_time_(mesh_time), steady_since_(mesh_time) {}

bool AgeGauge::has_leapt(Instant now, Stamp mesh_time) const {
    return std::abs(mesh_time - observed_time_ - (now - observed_) / stamp_tick) > leap_min / stamp_tick;
}

void AgeGauge::observe(Instant now, Stamp mesh_time) {
    if (has_leapt(now, mesh_time)) {
        steady_since_ = mesh_time;
        known_after_.reset();
    }
    observed_ = now;
    observed_time_ = mesh_time;
}

void AgeGauge::on_named() {
    known_after_ = known_after_.value_or(observed_time_);
}

void AgeGauge::on_ordered(Stamp frontier, Stamp view_start) {
    // Every voter restarts in a power cut, so all that was stamped before one is behind a view's start.
    const Stamp floor = std::max(steady_since_ + steady_stamps, view_start);
    if (!known_after_ && frontier > floor && observed_time_ - frontier < live_frontier_stamps) {
        known_after_ = floor;
    }
}

Freshness AgeGauge::freshness(Instant now, Stamp mesh_time, const Entry& entry) const {
    if (!known_after_ || entry.stamp <= *known_after_ || entry.waited_s == waited_unknown ||
        has_leapt(now, mesh_time)) {
        return {};
    }
    const Duration since_stamp = std::max<Stamp>(mesh_time - entry.stamp, 0) * stamp_tick + stamp_lead_max;
    return {.age = since_stamp + seconds{entry.waited_s}, .catch_up = since_stamp > live_age_max};
}

}  // namespace emberline
