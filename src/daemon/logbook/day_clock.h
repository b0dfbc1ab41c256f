#pragma once

#include <deque>
#include <map>
#include <optional>

#include "core/base/types.h"

namespace emberline {

using DayTime = std::chrono::sys_time<std::chrono::milliseconds>;

// Dates entries by this machine's clock. Stamps follow mesh time, so one pair of readings dates every entry
// until the two clocks part: the machine's is set, they drift, or the mesh takes up another clock.
class DayClock {
public:
    struct Reading {
        LogIndex delivered = 0;
        Stamp mesh_time = 0;
        Stamp unbroken_since = 0;  // a stamp up to this one may be by another clock
        DayTime day_time;
        double stamp_s = 0;  // on the machine's clock
    };
    // It dates the entries after those of the span before, through `last`.
    struct Span {
        LogIndex last = 0;
        Reading reading;
    };
    struct Date {
        DayTime time;
        bool estimated = false;  // the stamp may be by another clock than the reading
    };

    void restore(const Span& span) { spans_[span.last] = span; }
    // Gives the span that it began or lengthened, if the log has grown, or one that it now doubts.
    // `reading.delivered` names a span.
    std::optional<Span> note(const Reading& reading);
    // The stamp lay `lead` ahead of mesh time when it was made.
    [[nodiscard]] std::optional<Date> date_of(LogIndex index, Stamp stamp, Stamp lead = 0) const;

private:
    std::map<LogIndex, Span> spans_;
    std::deque<std::pair<Stamp, LogIndex>> growth_;  // in the last moments: when it grew, and from what
};

}  // namespace emberline
