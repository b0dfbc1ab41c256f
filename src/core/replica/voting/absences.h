#pragma once

#include "core/replica/timeline/common.h"
#include "core/replica/view/timers.h"

namespace emberline::ordering {

// A voter's reading of the reports that sources are absent. The console's denial follows a false report
// closely, wherever the voter stands, so each report is believed only once that has had its time.
class Absences {
public:
    explicit Absences(const Common& common) : common_(common) {}

    void update(Timers& timers, Stamp mesh_time);

    [[nodiscard]] SourceSet reported() const { return reported_; }
    // Reason enough to end the view, which by itself drops nobody.
    [[nodiscard]] SourceSet likely() const { return likely_; }
    // Reason enough to drop them.
    [[nodiscard]] SourceSet sure() const { return sure_; }
    // The sources that may have been lost together with a reported one.
    [[nodiscard]] SourceSet doubtful() const { return doubtful_; }

private:
    const Common& common_;
    std::map<SourceIndex, Instant> reported_at_;
    SourceSet reported_ = 0;
    SourceSet likely_ = 0;
    SourceSet sure_ = 0;
    SourceSet doubtful_ = 0;
};

}  // namespace emberline::ordering
