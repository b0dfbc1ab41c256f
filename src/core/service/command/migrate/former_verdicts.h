// The judge of the countermands in stored logs. No console has written one since disk format 6, and a
// refilled entry must get the verdict that it had. So nothing here may ever change. docs/maintainers/disk.md
// has the marks.
#pragma once

#include "core/service/command/repeats.h"

namespace emberline {

// A countermand whose urgent command the log lacks. It is for no application, and must be signed.
[[nodiscard]] bool is_lone_countermand(ByteView payload);
// Those by which it names other commands.
[[nodiscard]] std::vector<TryMark> former_marks_in(const Entry& entry);

// `cancelled` if an urgent entry has named it, or it yields to one.
[[nodiscard]] EarlierTry::Kind former_cancellation(const Repeats& repeats, const Entry& entry);
// `cancelled` if it would follow, at some unit, an urgent command that passed it.
[[nodiscard]] EarlierTry::Kind former_passing(const Repeats& repeats, const Entry& entry,
                                              const Repeats::TargetJudge& share_a_target);

}  // namespace emberline
