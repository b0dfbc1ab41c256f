#pragma once

#include "core/port/disk.h"
#include "core/service/console/command.h"
#include "core/service/roster/roster_log.h"

namespace emberline {

// Marks the members of a zone that owe no report, since their kinds at its index rule its topic out. Any
// report that does come counts. It fails the members that a list of zones has missed.
void mark_bystanders(const Submission& submission, const RosterLog& roster, CommandUpdate& progress);
// A data folder's records, in this release's format.
[[nodiscard]] Recovered upgraded(Recovered found, NodeId self);

}  // namespace emberline
