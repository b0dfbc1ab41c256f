// The file in a founder's first bundle that lets it vote from an empty disk. It must never be in two places.
#pragma once

#include "bundle/bundle.h"

namespace emberline {

void write_founder_entry(const std::filesystem::path& folder, const NodeConfig& config);
// An entry that another bundle left behind counts for nothing, nor does a copy of one that was used here.
[[nodiscard]] bool has_founder_entry(const std::filesystem::path& folder, const NodeConfig& config);
[[nodiscard]] bool has_foreign_founder_entry(const std::filesystem::path& folder, const NodeConfig& config);
// Turns the entry into a mark, and syncs. A node with one first saves founding_records() if its data folder
// is empty, then calls this, and only then starts: so no founder ever speaks twice from an empty disk.
void use_founder_entry(const std::filesystem::path& folder, const NodeConfig& config);
// Leaves that mark, if it can, for a founder that has run before: earlier releases left none.
void note_past_founding(const std::filesystem::path& folder, const NodeConfig& config);
// For a bundle that is about to be replaced: an entry that is still there becomes a mark of that.
void discard_founder_entry(const std::filesystem::path& folder);
[[nodiscard]] bool was_founder_entry_discarded(const std::filesystem::path& folder);
// Moves the entry, if there is one, or finishes a move between these two that was interrupted.
void move_founder_entry(const std::filesystem::path& source, const std::filesystem::path& folder,
                        const NodeConfig& config);

}  // namespace emberline
