#pragma once

#include "core/log/entry.h"
#include "core/order/watermarks.h"

namespace emberline {

// Turns a stamp into an age that is never too small, given a mesh time that has not stood still since.
//
// Stamps follow mesh time, except at a view's start. A new source stamps ahead of it there, the others'
// clocks follow, and views in quick succession add their leads up.
class AgeGauge {
public:
    void on_view(Stamp mesh_time, const Membership& view);
    [[nodiscard]] Freshness freshness(Stamp mesh_time, const Entry& entry) const;

private:
    // The earliest mesh time at which `stamp` can have been given.
    [[nodiscard]] Stamp earliest_time_of(Stamp stamp) const;

    ViewNumber view_ = 0;
    // The latest run of stamps that may have been given ahead of time, and the longest such run before it.
    Stamp run_start_ = 0;
    Stamp run_end_ = 0;
    Stamp lead_max_ = 0;
};

}  // namespace emberline
