// The retry keys of disk formats 2 and 3. Only their own console finds those in the log.
#pragma once

#include "core/service/console/endings.h"

namespace emberline {

// Release 2.0.0 kept a key for so long.
inline constexpr std::chrono::hours former_keys_last{72};

// Those that an entry of this command may have. The ticket stands for a missing key.
[[nodiscard]] std::array<RetryTag, 3> former_tags_of(const Submission& submission, Ticket ticket);
// The first release sent no tag, so the log's index has such an entry by this.
[[nodiscard]] std::uint64_t hash_of_untagged(ByteView payload);
// A tag is of the units that its names meant then. So its own console's index has one entry for each list of
// units that a payload went to: by this, and by this with no targets.
[[nodiscard]] std::uint64_t hash_of_targeted(ByteView payload, std::span<const NodeId> targets = {});
// Further hashes by which that index must have a filter or a list.
[[nodiscard]] std::vector<std::uint64_t> traces_in(const Entry& entry);
// Those under which an entry may lie of which may_speak_of() holds.
[[nodiscard]] std::vector<std::uint64_t> traces_of(const Submission& retry);
// Whether the entry may be a try of that command, or cancel one. It has no names to prove that by.
[[nodiscard]] bool may_speak_of(const Entry& entry, const Submission& retry);
// Whether the entry is the list that would have the retry's key, if that urgent command had cancelled it.
[[nodiscard]] bool is_list_for(const Entry& entry, const Entry& urgent, const Submission& retry);

// Moves the keys from the console's own records into the log's index, or among the endings.
void take_former_keys(const Records& records, WriteQueue& writes, TryIndex& index, Endings& endings);
[[nodiscard]] std::optional<CommandEnding> former_ending(const Endings& endings, const Submission& retry);

}  // namespace emberline
