#pragma once

#include <set>

#include "core/disk/write_queue.h"
#include "core/port/config.h"
#include "core/replica/log/stored_entry.h"

namespace emberline {

// Where in the log each incident began. Nothing that was ordered up to there is wanted any more.
class Incidents {
public:
    // The references outlive it.
    Incidents(const NodeConfig& config, const Records& records, WriteQueue& writes);

    // Takes each entry as it joins the log's gapless prefix.
    void on_prefix(LogIndex index, const StoredEntry& entry);
    // The last entry before the incident in which `last` lies; 0 in the first. A successor mesh begins a new
    // one, since it can prove nothing that it inherits.
    [[nodiscard]] LogIndex began_at(LogIndex last) const;

private:
    const NodeConfig& config_;
    WriteQueue& writes_;
    std::set<LogIndex> starts_;
};

}  // namespace emberline
