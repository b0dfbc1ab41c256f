// What the register cannot know, and a console can find out: who is in the field, and what its log lacks.
#pragma once

#include "tools/order_desk.h"

namespace emberline {

// Those that vote, or are on the console's roster.
[[nodiscard]] std::set<NodeId> listed_units(const OrderDeskOptions& options, const OrderDesk& desk);
// Those that answer a census which is called from now on. It also waits for `is_ready`, which it calls all
// the while. Nothing if time runs out.
[[nodiscard]] std::optional<std::set<NodeId>> call_roll(
    const OrderDeskOptions& options, OrderDesk& desk, Output& output,
    const std::function<bool()>& is_ready = [] { return true; });
// Gives the register the units that it lacks, so that no key leaves them out.
std::vector<NodeId> note_strangers(const std::set<NodeId>& units, Register& known);
// Reads every entry at the console, which thereby finds and refills the damaged ones. False if time runs
// out.
[[nodiscard]] bool read_whole_log(const OrderDeskOptions& options, OrderDesk& desk, Output& output);

}  // namespace emberline
