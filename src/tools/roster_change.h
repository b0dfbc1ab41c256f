// Changes labels and retires units in a running mesh, through one console.
#pragma once

#include "tools/order_desk.h"

namespace emberline {

struct RosterChanged {
    std::vector<NodeId> renamed;
    std::vector<NodeId> retired;
    std::optional<LogIndex> index;  // of the last record; nothing if none was needed
};

[[nodiscard]] OrderDesk reach_console(const OrderDeskOptions& options);

// Lists the new units of `roster`, and if `renames`, gives the others its labels. It also sees an earlier
// run's change through. Throws CommandFailure if time runs out.
[[nodiscard]] RosterChanged change_roster(const OrderDeskOptions& options, OrderDesk& desk,
                                          const Roster& roster, bool renames,
                                          const std::vector<NodeId>& retire, Output& output);

// Puts the retired ids that have new bundles back in their zones. False if time runs out.
[[nodiscard]] bool enrol_returning_units(const OrderDeskOptions& options, OrderDesk& desk, Output& output);

}  // namespace emberline
