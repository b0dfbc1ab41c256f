// An order to go on begins a new history. The voters that it gave up may have taken the old one further.
#pragma once

#include "core/replica/order/committed_state.h"

namespace emberline::ordering {

// The view with which the history of that one began.
[[nodiscard]] ViewNumber history_of(const View& view);

// Notes in `next` that an order to go on has ended `ended`, with the log at `tip`.
void record_resumption(View& next, const View& ended, LogPosition tip);

// That history has no console, and has logged nothing since its first order to go on. A rival may have parted
// from it at any of them.
[[nodiscard]] bool is_unused(const View& view, LogPosition tip);
// Whether our log, which ends at `tip`, is known to be a beginning of that checkpoint's, in another history.
[[nodiscard]] bool leads_to(const Checkpoint& checkpoint, const CommittedState& ours, LogPosition tip);

}  // namespace emberline::ordering
