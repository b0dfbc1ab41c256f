#pragma once

#include "core/service/console/command.h"
#include "core/service/roster/roster_log.h"

namespace emberline {

// Marks the members of a zone that owe no report, since by the kinds at its index the command is for others:
// "open" and "close" are for gates, and "sound" and "stop" for sirens. Any report that does come counts.
void mark_bystanders(const Submission& submission, const RosterLog& roster, CommandUpdate& progress);
// Fills in its `addressees` and `bystanders`, by the present kinds, and its `ends_protection`.
void sort_by_kinds(Submission& submission, const RosterLog& roster);

}  // namespace emberline
