// What former_verdicts.h needs of the roster. Nothing here may ever change either.
#pragma once

#include "core/service/roster/node_roster.h"

namespace emberline {

// Of two entries whose commands once had no common target. Nothing while this node may lack a record.
[[nodiscard]] std::optional<bool> may_share_a_target(const NodeRoster& node, const Entry& earlier,
                                                     const Entry& later);
// Whether that target may have had an urgent command that passed this one, through a zone that its console
// missed.
[[nodiscard]] bool may_follow_urgent(const RosterLog& roster, const Entry& entry, NodeId unit);

}  // namespace emberline
