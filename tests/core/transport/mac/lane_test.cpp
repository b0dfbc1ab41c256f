#include "core/transport/mac/lane.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"

namespace emberline {
namespace {

constexpr NodeId self{1};

Schedule in_lane(int lane) {
    return {.forwarder = true, .slots = 1, .lane = lane};
}

TEST(Lane, ComesOnceInEachTurn) {
    for (Slot first = 100; first < 100 + cycle_slots; ++first) {
        const Slot next = next_in_lane(in_lane(4), first);
        EXPECT_TRUE(is_lane_of(in_lane(4), next));
        EXPECT_GE(next, first);
        EXPECT_LT(next, first + lane_count);
    }
    EXPECT_FALSE(is_lane_of({}, 0));
}

TEST(Lane, AvoidsThoseThatItsListenersHear) {
    Neighbours neighbours{self, false};
    Hello hello{.schedule = in_lane(0), .links = {strong_link(self, in_lane(3))}};
    for (const int lane : {1, 2, 4, 5}) {
        hello.links.push_back(strong_link(static_cast<NodeId>(10 + lane), in_lane(lane)));
    }
    hear_hello_from(neighbours, NodeId{2}, hello);
    Random random{Seed{1}};
    for (int present = 0; present < lane_count; ++present) {
        EXPECT_EQ(choose_lane(neighbours, present, random), 3);
    }
}

TEST(Lane, WithNoneFreeItKeepsOutOfItsNeighboursOwn) {
    Neighbours neighbours{self, false};
    Hello hello{.schedule = in_lane(0)};
    for (int lane = 1; lane < lane_count; ++lane) {
        hello.links.push_back(strong_link(static_cast<NodeId>(10 + lane), in_lane(lane)));
    }
    hear_hello_from(neighbours, NodeId{2}, hello);
    Random random{Seed{1}};
    EXPECT_NE(choose_lane(neighbours, 0, random), 0);
    EXPECT_EQ(choose_lane(neighbours, 2, random), 2);
}

}  // namespace
}  // namespace emberline
