#pragma once

#include "tools/in_force.h"

namespace emberline {

// Follows one console's log from the start of its present incident.
class IncidentReader {
public:
    IncidentReader(const NodeTarget& node, Output& output) : node_(node), in_force_(node) {
        const LogExtent extent = log_extent(node);
        is_whole_ = extent.first <= extent.incident_began_at + 1;
        if (extent.incident_began_at >= extent.first) {
            read_log(node, {.from = extent.incident_began_at, .limit = 1, .is_quiet = true}, output,
                     [this](const LogLine& line, LogIndex /*newest*/) { in_force_.open_with(line.entry); });
        }
    }

    void read_on(Output& output) {
        read_log(node_, rest_, output, [this](const LogLine& line, LogIndex /*newest*/) {
            in_force_.add(line);
            rest_.from = line.entry.index + 1;
            rest_.after_hash = line.entry.hash;
        });
    }
    [[nodiscard]] const InForce& in_force() const { return in_force_; }
    [[nodiscard]] bool is_whole() const { return is_whole_; }
    // The index of the last entry that it has read; 0 if none.
    [[nodiscard]] LogIndex last() const { return rest_.from.value_or(1) - 1; }

private:
    const NodeTarget& node_;
    InForce in_force_;
    bool is_whole_ = true;
    LogRange rest_{.of_this_incident = true, .is_quiet = true};
};

}  // namespace emberline
