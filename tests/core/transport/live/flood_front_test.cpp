#include "core/transport/live/flood_front.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"

namespace emberline {
namespace {

constexpr NodeId self{1};
constexpr Slot start = 600;  // in lane 0
constexpr Slot sent = start + 1;
constexpr Slot turn_later = sent + lane_count;

// A row has come from the forwarder behind, in lane 0, and this node has passed it on in lane 1.
struct FloodFrontTest : testing::Test {
    FloodFrontTest() {
        front.note_row(start);
        front.note_heard(start, behind);
        front.note_sent(sent);
    }

    NeighbourIndex add_forwarder(int lane) {
        const Schedule forwarding{.forwarder = true, .slots = 1, .lane = lane};
        return hear_hello_from(
            neighbours, static_cast<NodeId>(2 + neighbours.count()),
            {.schedule = forwarding,
             .links = {strong_link(self, forwarding), strong_link(NodeId{99}, forwarding)}});
    }

    Neighbours neighbours{self, false};
    NeighbourIndex behind = add_forwarder(0);
    FloodFront front{neighbours};
};

TEST_F(FloodFrontTest, SilenceAheadForATurnCallsForTwoRepeatsAtMost) {
    add_forwarder(3);
    EXPECT_FALSE(front.is_dying(turn_later - 1));
    Slot slot = turn_later;
    for (int repeat = 0; repeat < 2; ++repeat, slot += lane_count) {
        EXPECT_TRUE(front.is_dying(slot));
        front.note_sent(slot);
    }
    EXPECT_FALSE(front.is_dying(slot));
}

TEST_F(FloodFrontTest, ABroadFloodIsRepeatedOnceForAForwarderThatOnlyThisNodeReaches) {
    add_forwarder(3);
    const NeighbourIndex beside = add_forwarder(2);
    front.note_heard(start + 2, beside);
    front.note_row(start + 2);
    front.note_sent(turn_later);
    EXPECT_TRUE(front.is_dying(turn_later + lane_count));
    front.note_sent(turn_later + lane_count);
    EXPECT_FALSE(front.is_dying(turn_later + lane_count + lane_count));
}

TEST_F(FloodFrontTest, AtTheRimNobodyIsAhead) {
    EXPECT_FALSE(front.is_dying(turn_later));
}

TEST_F(FloodFrontTest, ALostFrameIsAnEchoAndItsLaneNamesItsSender) {
    const NeighbourIndex ahead = add_forwarder(3);
    front.note_lost(start + 3);
    EXPECT_FALSE(front.is_dying(turn_later));
    EXPECT_EQ(front.take_sensed().to_ullong(), 1ULL << ahead);
    EXPECT_TRUE(front.take_sensed().none());
}

TEST_F(FloodFrontTest, ASharedLaneNamesNobody) {
    add_forwarder(3);
    add_forwarder(3);
    front.note_lost(start + 3);
    EXPECT_TRUE(front.take_sensed().none());
}

TEST_F(FloodFrontTest, AFrameOfAnEarlierFloodSaysNothingOfThisOne) {
    add_forwarder(3);
    front.note_lost(start + 3);
    front.note_row(start + cycle_slots);
    EXPECT_TRUE(front.take_sensed().none());
}

TEST_F(FloodFrontTest, TheAirIsQuietATurnAfterTheLastFrameAndTheFloodPassesLater) {
    EXPECT_FALSE(front.is_quiet(turn_later));
    EXPECT_TRUE(front.is_quiet(turn_later + 2));
    EXPECT_TRUE(front.is_passing(start + cycle_slots));
    EXPECT_FALSE(front.is_passing(start + cycle_slots + cycle_slots));
}

}  // namespace
}  // namespace emberline
