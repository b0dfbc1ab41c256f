// Where a boot's mesh time begins. Only speed depends on it: the clock has a new name, whatever it reads.
#pragma once

#include "core/disk/write_queue.h"

namespace emberline {

class Order;

[[nodiscard]] Stamp time_at_boot(const Records& records, const Order& order);
// Mesh time at the last write, if there was one.
[[nodiscard]] std::optional<Stamp> saved_time(const Records& records);
// For every batch of writes.
void save_time(Stamp mesh_time, WriteQueue& writes);

}  // namespace emberline
