// What a technician should look at, in words.
#pragma once

#include "core/status/status_words.h"

namespace emberline {

[[nodiscard]] std::vector<std::string> find_alarms(const NodeFacts& facts, const NodeStatus& status);

// A pause or a summary says these too.
[[nodiscard]] std::string describe_fork(const Fork& fork);
[[nodiscard]] std::string describe_halt(const NodeStatus& status);  // for another history
[[nodiscard]] std::string describe_disk(const DiskFault& fault);
inline constexpr std::string_view busy_channel =
    "Another network is busy on this channel, so commands are slow, and sound nodes may seem lost.";

}  // namespace emberline
