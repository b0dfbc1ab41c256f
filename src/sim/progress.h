#pragma once

#include "sim/mesh.h"

namespace emberline {

// Sends one more command from each console among `nodes`, and runs until all of `nodes` have the whole log
// on their disks, with every command in it that was accepted or that one of them had saved. Consoles in
// `forgetful` have had a disk replaced, and may have lost commands that were not yet accepted.
// Returns what is still wrong after `limit`, or nothing.
[[nodiscard]] std::optional<std::string> demand_progress(Mesh& mesh, const std::vector<NodeId>& nodes,
                                                         Duration limit,
                                                         const std::set<NodeId>& forgetful = {});

// What no pause excuses: one of `nodes` has halted or has seen two views, or the log has passed over a
// command that was accepted.
[[nodiscard]] std::optional<std::string> find_breach(Mesh& mesh, const std::vector<NodeId>& nodes);

}  // namespace emberline
