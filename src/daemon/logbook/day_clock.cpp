#include "daemon/logbook/day_clock.h"

namespace emberline {
namespace {

constexpr std::chrono::milliseconds disagreement_max{500};  // times are given in whole seconds

DayTime time_by(const DayClock::Reading& reading, Stamp stamp) {
    const std::chrono::duration<double> later{static_cast<double>(stamp - reading.mesh_time) *
                                              reading.stamp_s};
    return reading.day_time + std::chrono::round<DayTime::duration>(later);
}

bool agree(const DayClock::Reading& earlier, const DayClock::Reading& later) {
    return earlier.unbroken_since == later.unbroken_since &&
           abs(time_by(earlier, later.mesh_time) - later.day_time) <= disagreement_max;
}

}  // namespace

std::optional<DayClock::Span> DayClock::note(const Reading& reading) {
    if (reading.delivered <= (spans_.empty() ? 0 : spans_.rbegin()->first)) {
        return std::nullopt;
    }
    Span span{reading.delivered, reading};
    if (!spans_.empty() && agree(spans_.rbegin()->second.reading, reading)) {
        span.reading = spans_.extract(std::prev(spans_.end())).mapped().reading;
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
    const Reading& reading = found->second.reading;
    return Date{time_by(reading, stamp - lead), stamp <= reading.unbroken_since};
}

}  // namespace emberline
