#include "core/log/age_gauge.h"

#include <algorithm>

namespace emberline {

namespace {
using std::chrono::seconds;

// Far above what drift and syncing move mesh time by between two observations.
constexpr seconds leap_min{1};
// Nodes' last saved stamps differ by a crossing or two. A commit point this far past ours was made since.
constexpr Stamp steady_stamps = seconds{10} / stamp_tick;
// A commit point this close to mesh time is moving with it.
constexpr Stamp live_commit_point_stamps = seconds{5} / stamp_tick;
// Added to every age: it covers the differences between nodes' mesh times, and a view's news travelling.
constexpr Stamp margin_stamps = seconds{1} / stamp_tick;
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
        lead_ = std::max<Stamp>(lead_end_ - mesh_time, 0);
    }
    observed_ = now;
    observed_time_ = mesh_time;
}

void AgeGauge::on_view(Stamp first_stamp) {
    lead_ = std::max(lead_, first_stamp - observed_time_);
    lead_end_ = first_stamp + margin_stamps;
}

void AgeGauge::on_named() {
    known_after_ = known_after_.value_or(observed_time_);
}

void AgeGauge::on_ordered(Stamp commit_point, Stamp view_start) {
    // Every voter restarts in a power cut, so all that was stamped before one is behind a view's start.
    const Stamp floor = std::max(steady_since_ + steady_stamps, view_start);
    if (!known_after_ && commit_point > floor && observed_time_ - commit_point < live_commit_point_stamps) {
        known_after_ = floor;
    }
}

Freshness AgeGauge::freshness(Instant now, Stamp mesh_time, const Entry& entry) const {
    if (!known_after_ || entry.stamp <= *known_after_ || entry.waited_s == waited_unknown ||
        has_leapt(now, mesh_time)) {
        return {};
    }
    const Stamp stamped = entry.stamp - (entry.stamp <= lead_end_ ? lead_ : 0);
    const Duration since_stamp = (std::max<Stamp>(mesh_time - stamped, 0) + margin_stamps) * stamp_tick;
    return {.age = since_stamp + seconds{entry.waited_s}, .catch_up = since_stamp > live_age_max};
}

}  // namespace emberline
