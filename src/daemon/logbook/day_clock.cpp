#include "daemon/logbook/day_clock.h"

namespace emberline {
namespace {

constexpr std::chrono::milliseconds disagreement_max{500};  // times are given in whole seconds

DayTime time_by(const DayClock::Reading& reading, Stamp stamp) {
    const std::chrono::duration<double> later{static_cast<double>(stamp - reading.mesh_time) *
                                              reading.stamp_s};
    return reading.day_time + std::chrono::round<DayTime::duration>(later);
}

}  // namespace

std::optional<DayClock::Span> DayClock::note(const Reading& reading) {
    if (reading.delivered <= (spans_.empty() ? 0 : spans_.rbegin()->first)) {
        return std::nullopt;
    }
    Span span{reading.delivered, reading};
    if (!spans_.empty()) {
        const auto newest = std::prev(spans_.end());
        if (abs(time_by(newest->second, reading.mesh_time) - reading.day_time) <= disagreement_max) {
            span.reading = newest->second;
            spans_.erase(newest);
        }
    }
    restore(span);
    return span;
}

std::optional<DayClock::Date> DayClock::date_of(LogIndex index, Stamp stamp) const {
    if (spans_.empty()) {
        return std::nullopt;
    }
    const auto span = spans_.lower_bound(index);
    if (span == spans_.end()) {
        return Date{time_by(spans_.rbegin()->second, stamp), true};
    }
    return Date{time_by(span->second, stamp), stamp <= span->second.unbroken_since};
}

}  // namespace emberline
