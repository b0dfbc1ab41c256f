#pragma once

#include "daemon/api/command_stats.h"
#include "daemon/host/node_host.h"

namespace emberline {

inline constexpr std::string_view metrics_type = "text/plain; version=0.0.4";

// In Prometheus's text format.
[[nodiscard]] std::string metrics_text(const NodeStatus& status, const HostCounters& counters,
                                       const CommandTotals& commands, std::chrono::duration<double> uptime);

}  // namespace emberline
