// How the log says "these commands shall not reach these units". docs/maintainers/ordering.md has the rules.
#pragma once

#include "core/service/command/try_tag.h"

namespace emberline {

// A countermand is an entry's address and its `overtaken`. It rides in the urgent command's own entry, or
// else goes alone, as this payload. That is for no application, and has no target itself. `countermand.index`
// is the urgent entry's, or 0 if the log has none.
[[nodiscard]] Bytes lone_countermand(const Entry& countermand);
[[nodiscard]] bool is_lone_countermand(ByteView payload);
// The entry itself, unless it carries a lone one.
[[nodiscard]] Entry countermand_in(const Entry& entry);

// Two more kinds of mark travel in `overtaken`.
// By this one, what is left of a command says that its console has taken that countermand's units out of it.
[[nodiscard]] TryMark clearance_of(const Entry& countermand);
// By this one, an urgent entry is void if the log already has the later urgent command with that short tag's
// mark. That may be the retry of an earlier one, so the two entries' times count too. It is its own inverse.
enum class Yields : std::uint8_t { unless_earlier, if_later };
[[nodiscard]] TryMark yielding_mark(TryMark mark, Yields when);
[[nodiscard]] bool yields_to(const Entry& entry, const Entry& other, Yields when);
// In mesh time. On a slowed radio both are too early, by a multiple of its wait.
[[nodiscard]] std::pair<Stamp, Stamp> given_between(const Entry& entry);

// Whether an entry that the countermand names is only what is left of its command.
[[nodiscard]] bool keeps_clear_of(const Entry& entry, const Entry& countermand);

}  // namespace emberline
