#pragma once

#include <optional>

#include "core/disk/write_queue.h"

namespace emberline {

// What a node knew of mesh time at its last write.
struct SavedTime {
    // Saved stamps may lie seconds past it. A boot that began at them would make the mesh's time leap.
    Stamp mesh_time = 0;
    Stamp last_break = 0;
    Stamp last_landing = 0;
};

// Nothing in a folder of an earlier release.
[[nodiscard]] std::optional<SavedTime> read_saved_time(const Records& records);
void save_time(const SavedTime& time, WriteQueue& writes);

}  // namespace emberline
