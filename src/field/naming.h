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

// Sets the revisions of a directory that replaces `before` in a mesh that may be running.
// With `outdates_all`, both rise even if nothing differs.
void revise(Directory& directory, const Directory& before, bool outdates_all, bool is_copy);

// Whether taking all of the roster would move a name or a zone.
[[nodiscard]] bool contradicts(const Roster& roster, const Directory& directory);

}  // namespace emberline
