// Targets as people type and read them: 7, gate-7, zone:north.
#pragma once

#include "core/service/console/command.h"
#include "core/service/read/entry_search.h"
#include "core/service/roster/roster_log.h"

namespace emberline {

struct Targets {
    std::vector<NodeId> units;
    std::string zone;
    bool by_name = false;                            // any of the units
    std::optional<std::vector<NodeId>> named_units;  // as in a Submission, like the next two
    std::vector<std::string> listed_zones;
    std::vector<NodeId> numbered_units;
};

// Both throw InputError for a name that the roster lacks, or gives to several units.
[[nodiscard]] Targets parse_targets(std::string_view list, const RosterLog& roster);
[[nodiscard]] EntryFilter parse_filter(const std::optional<std::string>& target,
                                       const std::optional<std::string>& subject, const RosterLog& roster);

// "gate-7: done", or "18 of 20 done; no word from siren-4, siren-9".
[[nodiscard]] std::string describe_receipts(const CommandUpdate& progress, const Directory& directory);

}  // namespace emberline
