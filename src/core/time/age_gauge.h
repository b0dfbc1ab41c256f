#pragma once

#include "core/service/command/entry.h"
#include "core/time/clock_name.h"

namespace emberline {

// Turns a stamp into an age that is never too small, given a mesh time that has not stood still since.
// `view_start` is that of the entry's view, or of any later one. The age is in real time.
[[nodiscard]] Freshness gauge_age(Stamp mesh_time, Stamp view_start, const Entry& entry, int slowdown = 1);

}  // namespace emberline
