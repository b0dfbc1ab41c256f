#pragma once

#include "record/arrivals.h"

namespace emberline {

// The longest time that the connected nodes delivered nothing new while a connected console's command waited.
[[nodiscard]] Spell longest_stall(const Record& record, const Connectivity& connectivity,
                                  const Arrivals& arrivals);

}  // namespace emberline
