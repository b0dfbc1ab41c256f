// What a node makes of the records that it finds at boot.
#pragma once

#include "core/disk/write_queue.h"
#include "core/port/config.h"
#include "core/replica/log/log_records.h"

namespace emberline {

// Present from the loss of the log's records until the node has seen the order work again.
inline constexpr const char* rejoining_key = "rejoining";

// Says which disk format, mesh and node a data folder belongs to.
[[nodiscard]] Records::value_type identity_record(const NodeConfig& config);
[[nodiscard]] unsigned format_of_records(const Records& records);  // the present one if they are blank
// Throws InputError if the records are of another disk format, mesh or node.
void check_identity(const NodeConfig& config, const Records& records);

// Checks the records, and gives the log's. If any were lost, its receipts and the rest of ordering's and the
// log's could mislead, so they go too, from `recovered` and from the disk: the node starts as if wiped, and
// says so. Its entries stay, as a copy to verify against the mesh.
[[nodiscard]] LogRecords recover_log(const NodeConfig& config, Recovered& recovered, const LogReader& reader,
                                     WriteQueue& writes);

}  // namespace emberline
