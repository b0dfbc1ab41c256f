// What names a command beyond its ticket: hashes of its retry key, and of what its client asked for.
#pragma once

#include "core/service/console/command.h"

namespace emberline {

// Of the retry key, or of the ticket if there is none.
[[nodiscard]] std::uint64_t key_hash_of(const Submission& submission, Ticket ticket = 0);

// Names the command in the log. Its stem comes from the key alone, so that the log can show that a key is
// taken. The rest stands for what an entry does not show: its urgency, and the targets that it has lost.
[[nodiscard]] RetryTag retry_tag_of(const Submission& submission, Ticket ticket = 0);
// The tag that disk format 2 gave it. Logs still hold those, and it is shorter if the payload is long.
[[nodiscard]] RetryTag former_tag_of(const Submission& submission, Ticket ticket = 0);
// The same, with its zone and subject as that format spelled them.
[[nodiscard]] RetryTag former_tag_as_typed(const Submission& submission, Ticket ticket = 0);

// Where a byte costs capacity, a first try takes the short tag: its client draws its keys, and uses none
// twice.
[[nodiscard]] RetryTag tag_to_send(const Submission& submission, Ticket ticket);

inline constexpr unsigned tag_suffix_bits = 6;
inline constexpr unsigned key_hash_suffix_bits = 24;  // all but a tag's stem

constexpr std::uint64_t stem_of(RetryTag tag) {
    return tag >> tag_suffix_bits;
}

// For Submission::names_typed. A list of ids alone gives 0.
[[nodiscard]] std::uint64_t hash_of_names(std::string_view list);
// Whether both ask for the same. What the roster made of it may have changed in between.
[[nodiscard]] bool is_same_command(const Submission& first, const Submission& retry);
// Differs between two commands that are not the same, but for one pair in 65,536.
[[nodiscard]] std::uint16_t digest_of(const Submission& submission);
// Whether the submission could have become this entry, whatever its tag.
[[nodiscard]] bool has_content_of(const Submission& submission, const Entry& entry);
// The same, and the entry has its tag.
[[nodiscard]] bool is_try_of(const Submission& submission, Ticket ticket, const Entry& entry);
// A short tag proves too little against a client's word that its key is new.
[[nodiscard]] bool is_too_short_for(const Submission& submission, const Entry& entry);
// The entry shows that the key belongs to another command. A first try's client knows better.
[[nodiscard]] bool has_key_taken_by(const Submission& submission, const Entry& entry);

}  // namespace emberline
