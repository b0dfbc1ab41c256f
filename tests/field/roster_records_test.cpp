#include "field/roster_records.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

TEST(RosterRecords, AnIdsFirstEnrolmentDisplacesAUnitThatARestatementHasListed) {
    constexpr NodeId gate{7};
    for (const bool restates : {false, true}) {
        Register known;
        const UnitLabel label{gate, "gate-7"};
        order_amendments(RosterLog{}, {{label}, restates}, known.authority, known.roles, known.history);
        enrol(gate, Role::relay, label, 1, known.authority, known.roles, known.history);
        const AdminHistory issued = known.history;
        learn({issued.orders, {{1, issued.orders.at(0)}, {2, issued.enrolments.at(gate)}}}, known);
        EXPECT_EQ(known.history.displaced.contains(gate), restates);
    }
}

}  // namespace
}  // namespace emberline
