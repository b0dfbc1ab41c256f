#pragma once

#include "daemon/api/command_stats.h"
#include "daemon/host/own_topics.h"
#include "daemon/host/unit_condition.h"

namespace emberline {

inline constexpr std::string_view metrics_type = "text/plain; version=0.0.4";

// In Prometheus's text format.
[[nodiscard]] std::string metrics_text(const NodeStatus& status, const HostCounters& counters,
                                       const CommandTotals& commands, std::chrono::duration<double> uptime);
// Of this unit's topics, and of the other units.
[[nodiscard]] std::string unit_metrics_text(const OwnTopics& own,
                                            const std::map<Condition, std::size_t>& units);

}  // namespace emberline
