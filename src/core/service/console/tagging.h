// When two submissions are one command, and the tag that says so in the log.
#pragma once

#include "core/entry/try_tag.h"
#include "core/service/console/command.h"

namespace emberline {

// 32 hexadecimal digits of either case, in groups of 8, 4, 4, 4 and 12.
[[nodiscard]] bool is_uuid(std::string_view key);
// UUIDs compare without their case.
[[nodiscard]] std::string plain_key(std::string key);

// Its flags are left clear. A key that is no UUID belongs to its console, and so does a ticket, which stands
// for a missing key.
[[nodiscard]] TryTag tag_of(const Submission& submission, NodeId console, Ticket ticket);
// That disk format hashed the index of a condition too.
[[nodiscard]] TryTag tag_of_format_4(const Submission& submission, NodeId console, Ticket ticket);

// For Submission::names_typed. A list of ids alone gives 0.
[[nodiscard]] std::uint64_t hash_of_names(std::string_view list);
// An earlier try of it may have meant other units.
[[nodiscard]] inline bool goes_by_names(const Submission& submission) {
    return submission.zone.empty() && submission.names_typed != 0;
}
// Whether both ask for the same. What the roster made of it may have changed in between.
[[nodiscard]] bool is_same_command(const Submission& first, const Submission& retry);
// Two submissions with a key share one of these if they are the same command.
[[nodiscard]] std::vector<std::uint64_t> hashes_of(const Submission& submission);
// They would, but for the indexes of their conditions.
[[nodiscard]] bool has_condition_read_anew(const Submission& first, const Submission& retry);
// Whether the submission could have become this entry, whatever its tag.
[[nodiscard]] bool has_content_of(const Submission& submission, const Entry& entry);

}  // namespace emberline
