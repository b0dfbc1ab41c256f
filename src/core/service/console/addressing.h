#pragma once

#include "core/service/command/judged_log.h"
#include "core/service/console/command.h"
#include "core/service/roster/node_roster.h"

namespace emberline {

// Adds what the roster knows: its number, a zone's members, or the zones that a condition must cover. Gives
// the reason, in words, if it cannot.
[[nodiscard]] std::optional<std::string> complete_address(Submission& submission, const RosterLog& roster);
// Likewise. It also makes a condition cover its subject as an earlier release spelled it, and refuses what a
// stale bundle of such a release would leave to a guess.
[[nodiscard]] std::optional<std::string> address_command(Submission& submission, const NodeRoster& roster,
                                                         const Log& log);

}  // namespace emberline
