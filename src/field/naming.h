// Gives a provisioning folder's bundles the roster's names and zones.
#pragma once

#include "field/provision.h"

namespace emberline {

struct Naming {
    std::vector<NodeId> to_install;   // earlier bundles whose names have changed
    std::vector<NodeId> kept;         // units that the roster would rename, had `rename` been set
    std::vector<std::string> shared;  // names that several units have
};

// A unit that had its bundle already keeps its name and zones unless `rename` is set, since a row with its id
// may be meant for another unit. A column that the roster lacks changes nothing.
Naming name_units(const Roster& roster, const Provisioned& done, bool rename,
                  const std::filesystem::path& folder);

}  // namespace emberline
