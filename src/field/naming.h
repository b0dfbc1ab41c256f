// Takes a roster's names and zones into a mesh's.
#pragma once

#include "scenario/roster.h"

namespace emberline {

struct Naming {
    Directory directory;
    std::vector<NodeId> kept;         // of the `fixed` units, those that the roster would have changed
    std::vector<std::string> shared;  // names that several units have
};

// The `fixed` units, which are rising, stay as they are. A column that the roster lacks changes nothing, and
// neither does a name that is unfit. Throws as refuse_look_alikes() does.
[[nodiscard]] Naming name_units(const Directory& before, const Roster& roster, std::span<const NodeId> fixed);

}  // namespace emberline
