#pragma once

#include "cli/timeline/row.h"
#include "core/port/former_roster.h"
#include "daemon/api/log_line.h"

namespace emberline {

// Nothing for the mesh's own bookkeeping, such as a page of keys. `is_in_force` speaks of an order, if any
// logbook can tell. Throws nlohmann::json::exception if the receipts are malformed.
[[nodiscard]] std::optional<TimelineRow> entry_row(const LogLine& line, const Directory& units,
                                                   const FormerLabels& former,
                                                   std::optional<bool> is_in_force);

}  // namespace emberline
