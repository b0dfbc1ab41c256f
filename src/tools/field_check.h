// What the register cannot know, and a console can find out: who is in the field, and with which bundle.
#pragma once

#include "core/service/census/unit_status.h"
#include "tools/order_desk.h"

namespace emberline {

struct FieldCensus {
    std::set<NodeId> units;               // that answered, vote, or are on the console's roster
    std::map<NodeId, BundleFacts> facts;  // of those that answered
    double age_s = 0;                     // of the oldest answer
};

// Nothing if it does not end in time.
[[nodiscard]] std::optional<FieldCensus> take_census(const OrderDeskOptions& options, const OrderDesk& desk,
                                                     Output& output);
// Gives the register the units that it lacks, so that no key leaves them out.
std::vector<NodeId> note_strangers(const FieldCensus& census, Register& known);
// The relays that have not shown the zones which the register has for them.
[[nodiscard]] std::set<NodeId> relays_in_doubt(const FieldCensus& census, const Register& known);
// Reads every entry at the console, which thereby finds and refills the damaged ones. False if time runs
// out.
[[nodiscard]] bool read_whole_log(const OrderDeskOptions& options, OrderDesk& desk, Output& output);

}  // namespace emberline
