#pragma once

#include <map>
#include <set>

#include "core/node.h"

namespace emberline {

// Finds the last command that stands at a unit in each topic, of those in this incident that it owes a
// report.
class StandingCommands {
public:
    struct Found {
        std::map<std::string, LogIndex> last;  // "" has the newest with no topic
        bool has_gap = false;                  // behind those there may be others
    };

    // The thread that it runs on serves the radio, so it looks no further back than that.
    explicit StandingCommands(std::size_t entries_max) : entries_max_(entries_max) {}

    [[nodiscard]] const Found& find(Node& node, Instant now, NodeId unit, LogIndex delivered);
    // The same within a range, afresh. Nothing if the log cannot be read.
    [[nodiscard]] std::optional<Found> search(Node& node, Instant now, NodeId unit, IndexRange range);
    // Takes what find() gave, with its proof checked. False if nobody acts on it, so find() will pass it
    // over.
    [[nodiscard]] bool stands(NodeId unit, const Entry& checked);
    [[nodiscard]] std::uint64_t entries_read() const { return entries_read_; }

private:
    struct Memory {
        LogIndex incident = 0;
        LogPosition through;
        Found found;
    };

    std::size_t entries_max_;
    std::map<NodeId, Memory> memories_;
    std::set<LogHash> forged_;
    std::uint64_t entries_read_ = 0;
};

}  // namespace emberline
