// The file in a founder's first bundle that lets it vote from an empty disk. It must never be in two places.
#pragma once

#include "bundle/bundle.h"

namespace emberline {

void write_founder_entry(const std::filesystem::path& folder, const NodeConfig& config);
// An entry that another bundle left behind counts for nothing.
[[nodiscard]] bool has_founder_entry(const std::filesystem::path& folder, const NodeConfig& config);
// Moves the entry, if there is one, or finishes a move between these two that was interrupted.
void move_founder_entry(const std::filesystem::path& source, const std::filesystem::path& folder,
                        const NodeConfig& config);

}  // namespace emberline
