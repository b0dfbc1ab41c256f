#pragma once

#include "core/disk/write_queue.h"
#include "core/port/config.h"

namespace emberline {

// A console that was stolen, and is found again, has its thief's commands on its disk. So once its signing
// key has changed, it sends nothing that it took before. Call this before the console reads its records.
void disown_leftovers(const NodeConfig& config, Records& records, WriteQueue& writes);

}  // namespace emberline
