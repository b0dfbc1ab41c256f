#include "core/transport/collect/flash.h"

#include <gtest/gtest.h>

#include "core/transport/collect/routed.h"

namespace emberline {
namespace {

constexpr SlotSet all_slots = ~SlotSet{0};
constexpr Duration flash_length = air_time(22);

VoteUnicast outcome_of(std::uint64_t messages, unsigned wait_steps = 10) {
    return {{.tally = {100, messages}}, wait_steps};
}

// Five neighbours hear this node and one other forwarder, which owns the cycle's first slot.
class FlashStory : public ::testing::Test {
public:
    FlashStory() {
        const Schedule schedule{.forwarder = true, .slots = 1};
        other = hear_hello_from(here.neighbours, NodeId{2},
                                {.schedule = schedule, .links = {strong_link(Routed::self, {})}});
        for (std::uint16_t id = 3; id < 8; ++id) {
            hear_hello_from(here.neighbours, NodeId{id},
                            {.links = {strong_link(Routed::self, {}), strong_link(NodeId{2}, schedule)}});
        }
    }

    int frames_from(Slot first) {
        int frames = 0;
        for (Slot slot = first; slot < first + 1000; ++slot) {
            if (flash.turn(slot, all_slots)) {
                flash.on_sent(slot);
                ++frames;
            }
        }
        return frames;
    }

    Routed here;
    Flash flash{here.neighbours};
    NeighbourIndex other = 0;
};

TEST_F(FlashStory, AForwarderPassesEachOutcomeOnOnceAndALeafNever) {
    EXPECT_TRUE(flash.learn(100, outcome_of(5), true));
    EXPECT_EQ(frames_from(101), 1);
    EXPECT_FALSE(flash.learn(2000, outcome_of(5), true));
    EXPECT_TRUE(flash.learn(2000, outcome_of(6), false));
    EXPECT_EQ(frames_from(2001), 0);
}

TEST_F(FlashStory, FiveOwnersShareASlotInTheOrderOfTheCycle) {
    flash.learn(63, outcome_of(5), true);
    EXPECT_LT(flash.turn(64, 0b00001).value(), flash.turn(64, 0b10000).value());
    EXPECT_FALSE(flash.turn(64, 0b100000));
    EXPECT_TRUE(flash.turn(65, 0b100000));
}

TEST_F(FlashStory, ANodeStaysSilentWhereAnotherHasServedItsNeighboursThoughOnlyTheCarrierShowedThat) {
    EXPECT_FALSE(flash.hear_noise(96, delay_step, air_time(45)));
    EXPECT_EQ(flash.hear_noise(96, delay_step, flash_length), 1U << other);
    flash.learn(97, outcome_of(5), true);
    EXPECT_EQ(frames_from(98), 0);
}

TEST_F(FlashStory, ANodeThatFindsTheCarrierBusyTriesInTheNextSlot) {
    flash.learn(100, outcome_of(5), true);
    ASSERT_TRUE(flash.turn(101, all_slots));
    flash.on_sent(101);
    flash.on_send_skipped();
    EXPECT_TRUE(flash.turn(102, all_slots));
}

TEST_F(FlashStory, WhereItStartsItIsRepeatedUntilAForwarderHasIt) {
    flash.learn(100, outcome_of(5), true);
    flash.insist(100);
    EXPECT_GT(frames_from(101), 3);
    flash.insist(2000);
    flash.hear(other, 5, true);
    EXPECT_EQ(frames_from(2001), 0);
}

TEST_F(FlashStory, APassingFloodServesForItUnlessItChangesTheWait) {
    flash.learn(100, outcome_of(5), true);
    flash.hear(other, 5, false);
    EXPECT_EQ(frames_from(101), 1);
    flash.learn(2000, outcome_of(6), true);
    flash.hear(other, 6, false);
    EXPECT_EQ(frames_from(2001), 0);
}

TEST_F(FlashStory, AnOutcomeThatCameOnAPassingFloodIsPassedOnWhenItsFlashFollowsOrSoonWithoutIt) {
    flash.learn(100, outcome_of(5, 0), true);
    EXPECT_FALSE(flash.turn(102, all_slots));
    flash.learn(102, outcome_of(5), true);
    EXPECT_TRUE(flash.turn(103, all_slots));
    EXPECT_EQ(flash.outcome(), outcome_of(5));

    flash.learn(2000, outcome_of(6, 0), true);
    EXPECT_EQ(frames_from(2001), 1);
}

}  // namespace
}  // namespace emberline
