// The retry keys of disk formats 2 and 3. Only their own console finds those in the log.
#pragma once

#include "core/service/command/try_index.h"
#include "core/service/console/command.h"

namespace emberline {

// Release 2.0.0 kept a key for so long.
inline constexpr std::chrono::hours former_keys_last{72};

// Those that an entry of this command may have. The ticket stands for a missing key.
[[nodiscard]] std::array<RetryTag, 3> former_tags_of(const Submission& submission, Ticket ticket);
// The first release sent no tag, so the log's index has such an entry by this.
[[nodiscard]] std::uint64_t hash_of_untagged(ByteView payload);
// Moves the keys from the console's own records into the log's index.
void take_former_keys(const Records& records, WriteQueue& writes, TryIndex& index);

}  // namespace emberline
