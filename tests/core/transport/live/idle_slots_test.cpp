#include "core/transport/live/idle_slots.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr NodeId self{1};
constexpr NodeId laggard{2};
constexpr NodeId other{3};
constexpr NodeId stranger{100};
constexpr Slot slots_tried = 100 * cycle_slots;
constexpr float far_behind = 40;

struct IdleSlotsTest : testing::Test {
    // It owns slot 0, and hears this node in slot 1.
    NeighbourIndex add(NodeId id, std::vector<Link> links, float arrears) {
        links.push_back(strong_link(self, {.slots = 0b10}));
        const NeighbourIndex index =
            hear_hello_from(neighbours, id, {.schedule = {.slots = 0b1}, .links = std::move(links)});
        idle_slots.hear_report(now, index, arrears);
        return index;
    }

    SlotSet ever_taken() {
        SlotSet taken = 0;
        for (Slot slot = 0; slot < slots_tried; ++slot) {
            taken |= idle_slots.takes(now, slot) ? only_slot(slot) : 0;
        }
        return taken;
    }

    Instant now{};
    Neighbours neighbours{self, false};
    IdleSlots idle_slots{neighbours, Seed{1}};
};

TEST_F(IdleSlotsTest, TakesWhatIsIdleAtANeighbourOnlyWhileThatReportsArrears) {
    const NeighbourIndex index = add(laggard, {strong_link(stranger, {.slots = 0xF0})}, 5);
    EXPECT_EQ(ever_taken(), 0U);
    idle_slots.hear_report(now, index, far_behind);
    EXPECT_EQ(ever_taken(), ~SlotSet{0xF3});
    now += 2s;
    EXPECT_EQ(ever_taken(), 0U);
}

TEST_F(IdleSlotsTest, TheSlotsOfOneThatTheLaggardNoLongerHearsAreIdle) {
    Link burnt = strong_link(stranger, {.slots = 0xF0});
    burnt.silent = true;
    add(laggard, {burnt}, far_behind);
    EXPECT_EQ(ever_taken(), ~SlotSet{0x3});
}

TEST_F(IdleSlotsTest, AListThatIsStillFillingShowsNoSlotToBeIdle) {
    idle_slots.hear_report(now, hear_hello_from(neighbours, laggard, {.fresh = true}), far_behind);
    EXPECT_EQ(ever_taken(), 0U);
}

TEST_F(IdleSlotsTest, TakesNothingForANeighbourUnderAClaim) {
    Hello hello{.claims_heard = 1};
    const NeighbourIndex index = hear_hello_from(neighbours, laggard, hello);
    idle_slots.hear_report(now, index, far_behind);
    EXPECT_FALSE(idle_slots.has_laggard(now));
    EXPECT_EQ(ever_taken(), 0U);

    hello.claims_heard = 0;
    idle_slots.hear_report(now, hear_hello_from(neighbours, laggard, hello), far_behind);
    EXPECT_NE(ever_taken(), 0U);
}

TEST_F(IdleSlotsTest, LeavesTheSlotsThatFeedANeighbourWhoIsFarWorseOff) {
    add(laggard, {}, 12);
    add(other, {strong_link(stranger, {.slots = 0xF0})}, far_behind);
    EXPECT_EQ(ever_taken(), ~SlotSet{0xF3});
}

TEST_F(IdleSlotsTest, TwoSuppliersThatHearEachOtherNeverTakeTheSameSlot) {
    const Hello lagging{.links = {strong_link(self, {}), strong_link(other, {})}};
    Neighbours theirs{other, false};
    IdleSlots rival{theirs, Seed{2}};
    idle_slots.hear_report(now, hear_hello_from(neighbours, laggard, lagging), far_behind);
    idle_slots.hear_report(now, hear_hello_from(neighbours, other, {}), 0);
    rival.hear_report(now, hear_hello_from(theirs, laggard, lagging), far_behind);
    rival.hear_report(now, hear_hello_from(theirs, self, {}), 0);
    int used = 0;
    for (Slot slot = 0; slot < slots_tried; ++slot) {
        const int senders = (idle_slots.takes(now, slot) ? 1 : 0) + (rival.takes(now, slot) ? 1 : 0);
        ASSERT_LE(senders, 1);
        used += senders;
    }
    EXPECT_GT(used, slots_tried / 2);
}

}  // namespace
}  // namespace emberline
