// How targets and a condition travel in a command's body. A command with no targets is its payload alone.
#pragma once

#include <string>

#include "core/log/stored_entry.h"
#include "core/order/order_host.h"

namespace emberline {

// Far past any real log, and small enough that arithmetic on an index never overflows.
inline constexpr LogIndex log_index_max = LogIndex{1} << 53U;

// Why this cannot be a command, in words; nothing if it can.
[[nodiscard]] std::optional<std::string> command_body_fault(const Entry& entry);
// The body for an entry's payload, targets, condition and wait, which must have no command_body_fault().
[[nodiscard]] Draft seal(const Entry& entry);
[[nodiscard]] Entry open_entry(LogIndex index, const StoredEntry& stored);
[[nodiscard]] bool share_a_target(const std::vector<NodeId>& some, const std::vector<NodeId>& others);

}  // namespace emberline
