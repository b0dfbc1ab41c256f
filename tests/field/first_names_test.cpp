// Release 2.0.0 gave first names without a revision, so a node's bundle may lack a founding name.
#include <gtest/gtest.h>

#include "field/layouts.h"
#include "field/provision.h"
#include "field/roster_records.h"
#include "support/scratch_folder.h"

namespace emberline {
namespace {

TEST(FirstNames, AreRestatedOnlyIfTheConsoleLacksOne) {
    const ScratchFolder scratch;
    Roster roster{.units = generate_field({.nodes = 4, .consoles = 1})};
    std::ignore = found_mesh(draw_mesh(roster), roster, scratch / "bundles", [](std::size_t, std::size_t) {});
    Register known = read_register(scratch / "bundles");
    known.names = {};
    known.names.add({NodeId{3}, "gate-3"});
    known.fix_founding_roster();
    order_labels(roster, true, {.shown = known.names}, known);
    EXPECT_TRUE(known.history.orders.empty());
    order_labels(roster, true, {.shown = Directory{}}, known);
    ASSERT_EQ(known.history.orders.size(), 1U);
    EXPECT_TRUE(read_order_as<UnitRecord>(known.history.orders.front()).value().restates);
}

}  // namespace
}  // namespace emberline
