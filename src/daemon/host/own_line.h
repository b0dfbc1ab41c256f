// What only a command's target can say of it.
#pragma once

#include "daemon/api/documents.h"

namespace emberline {

using ReadEntry = std::function<service::Reading(LogIndex, const service::Interest&)>;

// It is superseded at the unit, which may yet carry it out as its safe action, and owes a report of it.
[[nodiscard]] bool is_superseded_safe(const Entry& entry, NodeId unit);
// It was given after the incident began, and this node has all that may have been given later.
[[nodiscard]] bool may_outlast_its_rivals(const Node& node, const ReadEntry& read, const Entry& entry);

void add_own_fields(Document& line, const Node& node, const ReadEntry& read, const NodeConfig& config,
                    const Entry& entry);

}  // namespace emberline
