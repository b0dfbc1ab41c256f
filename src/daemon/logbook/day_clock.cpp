#include "daemon/logbook/day_clock.h"

namespace emberline {
namespace {

constexpr std::chrono::milliseconds disagreement_max{500};  // times are given in whole seconds
// A console that returns refills its log before it hears that its own time made the field's leap.
constexpr Stamp break_heard_within = std::chrono::seconds{60} / stamp_tick;

DayTime time_by(const DayClock::Reading& reading, Stamp stamp) {
    const std::chrono::duration<double> later{static_cast<double>(stamp - reading.mesh_time) *
                                              reading.stamp_s};
    return reading.day_time + std::chrono::round<DayTime::duration>(later);
}

}  // namespace

std::optional<DayClock::Span> DayClock::note(const Reading& reading) {
    const std::optional<Span> newest = spans_.empty() ? std::nullopt : std::optional{spans_.rbegin()->second};
    const LogIndex before = newest ? newest->last : 0;
    const bool agrees =
        newest && abs(time_by(newest->reading, reading.mesh_time) - reading.day_time) <= disagreement_max;
    const bool has_new_break = agrees && reading.last_break > newest->doubted_through;
    if (reading.delivered <= before && !has_new_break) {
        return std::nullopt;
    }
    while (!growth_.empty() && growth_.front().first < reading.mesh_time - break_heard_within) {
        growth_.pop_front();
    }
    if (reading.delivered > before) {
        growth_.emplace_back(reading.mesh_time, before);
    }
    Span span{reading.delivered, reading, 0, reading.last_break};
    if (agrees) {
        span = *newest;
        span.last = std::max(before, reading.delivered);
        spans_.erase(before);
    }
    if (has_new_break) {
        if (span.doubted_through == 0) {
            span.doubted_after = growth_.empty() ? before : growth_.front().second;
        }
        span.doubted_through = reading.last_break;
    }
    restore(span);
    return span;
}

std::optional<DayClock::Date> DayClock::date_of(LogIndex index, Stamp stamp, Stamp lead) const {
    if (spans_.empty()) {
        return std::nullopt;
    }
    const auto found = spans_.lower_bound(index);
    if (found == spans_.end()) {
        return Date{time_by(spans_.rbegin()->second.reading, stamp - lead), true};
    }
    const Span& span = found->second;
    return Date{
        time_by(span.reading, stamp - lead),
        stamp <= span.reading.unbroken_since || (index > span.doubted_after && stamp < span.doubted_through)};
}

}  // namespace emberline
